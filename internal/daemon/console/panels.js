"use strict";

/**
 * The parts of the operator's API that the console reads.
 * @typedef {{id: string, opened: string, deadline: string}} MotionView
 * @typedef {{authority: string, slot: string, state: string, late: boolean, winner: string, learned?: string, motion?: MotionView}} RoundView
 * @typedef {{name: string, state: string, reason: string, basis: string, dependents: string[], since?: string}} HostView
 * @typedef {{name: string, acting: string, hosts: number, spare: number, followed: boolean, rounds: RoundView[], concerns: string[]}} AuthorityView
 * @typedef {{host: string, network: string, manifest: string, hosts: number, readiness: {ready: boolean, reasons: string[]},
 *   troubled: HostView[], authorities: AuthorityView[], concerns: string[]}} StatusView
 * @typedef {{result: RoundView, findings: {text: string, basis: string}[]}} WhyView
 * @typedef {{host: (name: string) => void, round: (round: RoundView) => void}} Openers
 */

/**
 * Makes an element. Strings become text and never markup, since many come from other hosts.
 * @param {string} tag @param {string} className @param {...(Node | string)} children
 */
function make(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

/** Turns an enum's value, such as STATE_CATCHING_UP, into "catching up". @param {string} value */
const word = (value) => value.replace(/^[A-Z]+_/, "").replaceAll("_", " ").toLowerCase();

/** @param {string} basis */
const badge = (basis) => make("span", `basis ${word(basis)}`, word(basis));

/** @param {string} name @param {Openers} open */
const hostLink = (name, open) => Object.assign(make("button", "link", name), { onclick: () => open.host(name) });

/** @param {string[]} names @param {Openers} open */
function hostLinks(names, open) {
  const MOST = 40;
  const links = names.slice(0, MOST).flatMap((name) => [hostLink(name, open), " "]);
  return names.length > MOST ? [...links, `and ${names.length - MOST} more`] : links;
}

/** @type {Record<string, string>} */
const MEANINGS = {
  ok: "Nothing is known against it. That does not show that it is running.",
  suspect: "Paths avoid it when they can. It keeps its vote, and the suspicion fades.",
  twin: "It counts once, and the older process is shut out. It is not quarantined.",
  confined: "Quarantined: it has no vote. It still carries signed traffic, because cutting it would strand honest hosts.",
  removed: "Quarantined: it has no vote, and carries nothing.",
  retired: "It is no longer part of the mesh. That is no quarantine.",
};

/** @param {HostView} host @param {string[]} neighbours @param {Openers} open */
function hostPanel(host, neighbours, open) {
  const state = word(host.state);
  const parts = [make("h2", "", `Host ${host.name}: ${state}`)];
  if (host.reason) parts.push(make("p", "", badge(host.basis), " ", host.reason));
  parts.push(make("p", "", MEANINGS[state]));
  if (host.dependents.length) parts.push(make("p", "", `Hosts that depend on it (${host.dependents.length}, shaded on the map): `, ...hostLinks(host.dependents, open)));
  parts.push(make("p", "", "Neighbours: ", ...hostLinks(neighbours, open)));
  if (host.since) {
    const since = new Date(host.since).toISOString().replace("T", " ").slice(0, 19);
    parts.push(make("p", "hint", `Held since ${since} UTC. Get the evidence with `, make("code", "", `qmesh export --host ${host.name}`)));
  }
  return parts;
}

/** @param {RoundView} round */
function verdict(round) {
  const state = word(round.state) + (round.late ? " late" : "");
  return `${round.authority}/${round.slot}: ${state}` + (round.state === "STATE_SAVED" ? `, ${round.winner || "undecided"}` : "");
}

/** @param {WhyView} why */
function roundPanel(why) {
  return [make("h2", "", verdict(why.result)), ...why.findings.map((f) => make("p", "", badge(f.basis), " ", f.text))];
}

/** @param {StatusView} status @param {Openers} open */
function attentionPanel(status, open) {
  const parts = [make("h2", "", "Needs attention")];
  for (const state of ["removed", "confined", "twin", "down", "suspect"]) {
    const hosts = status.troubled.filter((host) => word(host.state) === state);
    if (hosts.length) parts.push(make("p", "", badge(hosts[0].basis), ` ${hosts.length} ${state}: `, ...hostLinks(hosts.map((h) => h.name), open)));
  }
  parts.push(...status.authorities.flatMap((authority) => authority.concerns).map((text) => make("p", "", text)));
  if (parts.length === 1) parts.push(make("p", "hint", "No proof, twin or suspect is known here."));
  return parts;
}

/** How long this host took to know an outcome, and how long it had, in ms. @param {RoundView} round */
function timing({ motion, learned }) {
  if (!motion || !learned) return undefined;
  const opened = Date.parse(motion.opened);
  return { took: Date.parse(learned) - opened, allowed: Date.parse(motion.deadline) - opened };
}

/** @param {RoundView} round @param {Openers} open */
function roundBar(round, open) {
  const time = timing(round);
  const bar = make("button", round.late && round.state === "STATE_SAVED" ? "late" : word(round.state));
  bar.title = bar.ariaLabel = verdict(round) + (time ? `, known after ${time.took} ms` : "");
  bar.style.setProperty("--share", `${time ? Math.max(10, (100 * time.took) / time.allowed) : 100}%`);
  bar.onclick = () => open.round(round);
  return bar;
}

/** @param {AuthorityView} authority @param {Openers} open */
function authorityRow(authority, open) {
  const last = authority.rounds.at(-1), time = last && timing(last);
  const bars = last ? make("div", "bars", ...authority.rounds.map((round) => roundBar(round, open))) : make("span", "hint", authority.followed ? "none yet" : "no voter on this host");
  return make("tr", "",
    Object.assign(make("td", "", authority.name), { title: authority.name }),
    make("td", "", authority.acting ? hostLink(authority.acting, open) : "none"),
    make("td", authority.spare > 0 ? "" : "bad", `${authority.spare} of ${authority.hosts}`),
    make("td", "rounds", bars),
    make("td", time && time.took > time.allowed ? "bad" : "", time ? `${time.allowed - time.took} ms` : ""));
}
