"use strict";

/** @typedef {{host: (name: string) => void, round: (authority: string, slot: string) => void, authority: (name: string) => void}} Openers */

/**
 * Makes an element. Strings become text and never markup, since many come from other hosts.
 * @param {string} tag @param {string} className @param {...(Node | string)} children
 */
function make(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

/** Turns an enum's value, such as STATE_CATCHING_UP, into "catching up". @param {string} value */
const word = (value) => value.replace(/^[A-Z]+_/, "").replaceAll("_", " ").toLowerCase();

/** @param {string} basis */
const badge = (basis) => make("span", `basis ${word(basis)}`, word(basis));

/** @param {string} text @param {() => void} onclick */
const link = (text, onclick) => Object.assign(make("button", "link", text), { onclick });

/** @param {string[]} names @param {Openers} open */
function hostLinks(names, open) {
  const MOST = 40;
  /** @param {string[]} some */
  const links = (some) => some.flatMap((name, at) => [link(name, () => open.host(name)), at < some.length - 1 ? ", " : " "]);
  return names.length > MOST ? [...links(names.slice(0, MOST)), folded(`and ${names.length - MOST} more`, ...links(names.slice(MOST)))] : links(names);
}

/** @param {string} summary @param {...(Node | string)} children */
const folded = (summary, ...children) => make("details", "", make("summary", "", summary), ...children);

/** Lists every agent under what it voted. @param {SeatView[]} seats */
function voteLists(seats) {
  /** @param {SeatView} seat */
  const voteOf = (seat) => (seat.counted ? (seat.option ? `voted "${seat.option}"` : seat.note) : "not counted");
  return [...new Set(seats.map(voteOf))].map((vote) => {
    const agents = seats.filter((seat) => voteOf(seat) === vote).map((seat) => seat.agent);
    return folded(`${agents.length} ${vote}`, make("p", "agents", agents.join(", ")));
  });
}

/** A motion's body may hold any bytes. @param {string} base64 */
const bodyText = (base64) => new TextDecoder().decode(Uint8Array.from(atob(base64), (byte) => byte.charCodeAt(0)));

/** Writes a time as 2027-01-05 14:03:22 UTC. The host's own sentences are in UTC too. @param {number} ms */
const dateAndTime = (ms) => `${new Date(ms).toLocaleString("sv-SE", { timeZone: "UTC" })} UTC`;

/** @param {number} ms */
const timeOfDay = (ms) => dateAndTime(ms).slice(11, 19);

/** @param {number} ms */
function duration(ms) {
  const s = Math.max(0, Math.round(ms / 1000));
  if (s < 100) return `${s} s`;
  if (s < 6000) return `${Math.round(s / 60)} min`;
  return s < 172800 ? `${Math.round(s / 3600)} h` : `${Math.round(s / 86400)} d`;
}

/** Offers an export as a file, with the command that checks it. @param {string} what @param {string} name @param {object} request @param {string} network */
function downloadOffer(what, name, request, network) {
  const file = `${what}-${name}.json`.normalize("NFKD").replace(/\p{M}/gu, "").replace(/[^\w.-]+/g, "-"), failure = make("p", "bad");
  const button = make("button", "download", `Download the ${what}`);
  button.onclick = () => download(file, request).then(() => failure.replaceChildren(), (error) => failure.replaceChildren(explain(error)));
  return [make("p", "", button), failure, make("p", "hint", "Check it on a machine that you trust, and compare the identity with your own record of it: ",
    make("code", "", `qmesh verify ${file} --network ${network}`))];
}

/** @type {Record<string, string>} */
const MEANINGS = {
  ok: "Nothing is known against it, and its neighbours have not reported it lost.",
  down: "Rounds and messages go round it. It catches up by itself when it is back.",
  "cut off": "Look for hosts or links between it and this host that are down, or have been revoked.",
  "cannot vote": "It is running and relaying. Its own status says more.",
  "agents silent": "Its silent agents count against every option. Start them, and check their credentials.",
  suspect: "There is no proof, so it keeps its vote. Hosts that lose packets at it avoid it when they can.",
  twin: "It counts once, and the older process is shut out. It is not quarantined.",
  confined: "Quarantined: it has no vote. It still carries signed traffic, because cutting it would strand honest hosts.",
  removed: "Quarantined: it has no vote, and carries nothing.",
  retired: "It is no longer part of the mesh. That is no quarantine.",
};

/** @param {ReleasesView} releases */
function releaseLines({ architecture, running, staged, trouble }) {
  const others = staged.map((binary) => binary.release).join(", ") || "no other";
  const line = make("p", "", `It says that it runs release ${running.release} on ${architecture}, and has ${others} staged.`);
  return trouble ? [line, make("p", "bad", `It says that ${trouble}.`)] : [line];
}

/** @param {HostView} host @param {string[]} neighbours @param {string} network @param {Openers} open */
function hostPanel(host, neighbours, network, open) {
  const state = word(host.state);
  const parts = [make("h2", "", `Host ${host.name}: ${state}${host.down ? ", and down" : ""}`)];
  if (host.reason) parts.push(make("p", "", badge(host.basis), " ", host.reason));
  if (state !== "ok" || !host.reason) parts.push(make("p", "", host.down && state === "confined" ? "Quarantined: it has no vote. While it is down, it carries nothing for the hosts that depend on it." : MEANINGS[state]));
  if (host.dependents.length) parts.push(make("p", "", `Hosts that depend on it (${host.dependents.length}, shaded on the map): `, ...hostLinks(host.dependents, open)));
  parts.push(make("p", "", "Neighbours: ", ...(neighbours.length ? hostLinks(neighbours, open) : ["none"])));
  if (host.releases) parts.push(...releaseLines(host.releases));
  if (host.since) parts.push(make("p", "hint", `Known here since ${dateAndTime(Date.parse(host.since))}.`));
  if (host.evidence) parts.push(...downloadOffer("proof", host.name, { host: host.name }, network));
  return parts;
}

/** @param {WhyView} why @param {string} network @param {Openers} open */
function roundPanel({ result, findings, seats, missing, certified }, network, open) {
  const { authority, slot } = result, saved = result.state === "STATE_SAVED";
  const parts = [make("h2", "", `${authority}/${slot}: ${word(result.state)}${saved ? `, ${result.winner || word(result.verdict ?? "no winner")}` : ""}${result.late ? " (learned here late)" : ""}`)];
  if (result.motion) parts.push(make("p", "hint", `Opened at ${dateAndTime(Date.parse(result.motion.opened))}.`));
  if (result.motion?.body) parts.push(make("p", "motion", "The motion's text: ", make("code", "", bodyText(result.motion.body))));
  parts.push(...findings.map((f) => make("p", "", badge(f.basis), " ", ...withCode(f.text))), ...voteLists(seats));
  if (missing.length) parts.push(make("p", "", "Hosts whose ballot is missing, shaded on the map: ", ...hostLinks(missing, open)));
  if (certified) parts.push(...downloadOffer(saved ? "tally" : "outcome", `${authority}-${slot}`, { round: { authority, slot } }, network));
  return parts;
}

/** The concerns that only list the hosts in one state. The panel lists those itself, as links. */
const STATE_CONCERN = /^\d+ (quarantined and removed|quarantined, and still carrying for others|with a twin alarm|down|cut off from this host|suspect, in rank[^:]*): /;

/** @type {Record<string, string>} */
const STATE_WORDS = { removed: "quarantined and removed", confined: "quarantined and confined", "agents silent": "with silent agents" };

/** Sets the commands that a host has put in backticks as code. Other backticks are part of a name. @param {string} text */
const withCode = (text) => text.split(/`(qmesh [a-z][^`]*)`/).map((part, at) => (at % 2 ? make("code", "", part) : part));

/** @param {StatusView} status @param {Openers} open */
function attentionLines(status, open) {
  const lines = [];
  for (const state of ["removed", "confined", "twin", "down", "cut off", "agents silent"]) {
    const hosts = status.troubled.filter((host) => word(host.state) === state || (host.down && state === "down"));
    if (hosts.length) lines.push(make("p", "", badge(state === "down" ? "BASIS_CLAIMED" : hosts[0].basis), ` ${hosts.length} ${STATE_WORDS[state] ?? state}: `, ...hostLinks(hosts.map((h) => h.name), open)));
  }
  const suspects = status.suspects.filter(needsAttention).map((suspect) => suspect.name);
  if (suspects.length) lines.push(make("p", "", badge("BASIS_CLAIMED"), ` ${suspects.length} suspect: `, ...hostLinks(suspects, open)));
  lines.push(...status.concerns.filter((text) => !STATE_CONCERN.test(text)).map((text) => make("p", "", ...withCode(text))));
  if (status.suspectsUnknown) lines.push(make("p", "hint", "This host has just started, or is out of touch, so it cannot tell whether any relay is suspect."));
  if (!lines.length) lines.push(make("p", "hint", "No host is quarantined, a twin or a suspect here, and none reports a fault."));
  if (status.avoided.length) lines.push(make("p", "hint", "Avoided by the manifest: ", ...hostLinks(status.avoided, open)));
  const revoked = status.troubled.filter((host) => host.state === "STATE_RETIRED" && host.evidence).map((host) => host.name);
  return revoked.length ? [...lines, make("p", "hint", "Revoked, with evidence against them: ", ...hostLinks(revoked, open))] : lines;
}

/**
 * The header's word on the voting as a whole, or "" if nothing is known to have stopped it. A host that hears nobody cannot know.
 * @param {AuthorityView[]} authorities @param {boolean} isolated
 */
function votingTrouble(authorities, isolated) {
  /** @param {AuthorityView[]} some */
  const which = (some) => (some.length === 1 ? some[0].name : `${some.length === authorities.length ? "all" : `${some.length} of`} ${authorities.length} authorities`);
  const stopped = authorities.filter((a) => a.stopped && !isolated), unknown = authorities.filter((a) => a.stopped || a.mayHaveStopped);
  if (stopped.length) return `voting has stopped in ${which(stopped)}`;
  return unknown.length ? `voting may have stopped in ${which(unknown)}` : "";
}

/** @type {Record<string, string>} */
const BAR_WORDS = { late: "saved", undecided: "no winner" };

/** @param {AuthorityView} authority @param {MarkView} mark @param {Openers} open */
function roundBar(authority, mark, open) {
  const saved = mark.state === "STATE_SAVED", kind = (mark.undecided && "undecided") || (saved && mark.late && "late") || word(mark.state);
  const bar = make("button", kind);
  bar.dataset.round = `${authority.name}/${mark.slot}`;
  bar.title = bar.ariaLabel = `${dateAndTime(Date.parse(mark.opened))} ${authority.name}/${mark.slot}: ${BAR_WORDS[kind] ?? kind}` + (saved && mark.tookMs >= 0 ? `, known after ${mark.tookMs} ms` : "");
  bar.style.setProperty("--share", `${Math.max(15, (100 * mark.tookMs) / authority.deadlineMs) || 100}%`);
  bar.onclick = () => open.round(authority.name, mark.slot);
  return bar;
}

/** The last cell is left for the age, which changes each second. @param {AuthorityView} authority @param {Openers} open */
function authorityCells(authority, open) {
  const { name, acting, marks, spare } = authority;
  const bars = marks.length ? make("div", authority.quiet ? "bars old" : "bars", ...marks.map((mark) => roundBar(authority, mark, open))) : make("span", "hint", "none yet");
  return [
    Object.assign(make("td", `${authority.concerns.length ? "bad" : ""} ${authority.followed ? "" : "reported"}`, link(name, () => open.authority(name))), { title: name }),
    make("td", "wide", acting ? link(acting, () => open.host(acting)) : "none"),
    make("td", spare > 0 || authority.spareUnknown ? "" : "bad", (authority.spareUnknown && "?") || (spare < 0 ? "no quorum" : `${spare} of ${authority.hosts}`)),
    make("td", "", bars),
    make("td", authority.quiet ? "bad" : ""),
  ];
}

/** What each element shows, so that one that has not changed keeps its focus. @type {WeakMap<Element, string>} */
const shown = new WeakMap();

/**
 * A click is lost if its button is replaced or moved between press and release, so redrawing waits meanwhile.
 * @type {{down?: Event, redraws: Map<Element, () => void>}}
 */
const press = { redraws: new Map() };
addEventListener("pointerdown", (event) => {
  if (event.button === 0 && event.target instanceof HTMLButtonElement) press.down = event;
});
for (const end of ["click", "pointerup", "pointercancel", "blur"]) {
  addEventListener(end, () => {
    const { down } = press, release = () => {
      if (press.down !== down) return;
      press.down = undefined;
      press.redraws.forEach((redraw) => redraw());
    };
    if (end === "pointerup") setTimeout(release, 400); // A tap's click comes a moment after its release.
    else release();
  }, end === "click");
}

/** @param {Element} target @param {unknown} data @param {() => HTMLElement[]} render */
function fill(target, data, render) {
  press.redraws.delete(target);
  if (press.down) return void press.redraws.set(target, () => fill(target, data, render));
  const key = JSON.stringify(data);
  if (shown.get(target) === key) return;
  shown.set(target, key);
  const focused = target.contains(document.activeElement) ? document.activeElement : null;
  const putBack = notePlace(target);
  target.replaceChildren(...render());
  putBack();
  if (focused instanceof HTMLElement) successor(target, focused)?.focus({ preventScroll: true });
}

/** Notes which folds are open and how far lists are scrolled, and returns what makes their successors alike. @param {Element} target */
function notePlace(target) {
  const folds = () => [...target.querySelectorAll("details")], lists = () => [target, ...target.querySelectorAll(".feeders, .motion")];
  /** @param {HTMLDetailsElement} fold */
  const subject = (fold) => fold.firstChild?.textContent?.replace(/^\d+|[\d.]+ (MW|more)$/g, "");
  const open = new Map(folds().map((fold) => [subject(fold), fold.open])), scrolled = lists().map((list) => list.scrollTop);
  return () => {
    for (const fold of folds()) fold.open = open.get(subject(fold)) ?? fold.open;
    for (const [at, list] of lists().entries()) list.scrollTop = scrolled[at] ?? 0;
  };
}

/** Finds what has taken the place of a button. A bar that has dropped out gives way to the oldest. @param {Element} target @param {HTMLElement} old */
function successor(target, old) {
  const buttons = [...target.querySelectorAll("button")];
  if (!old.dataset.round) return buttons.find((button) => button.textContent === old.textContent);
  return buttons.find((button) => button.dataset.round === old.dataset.round) ?? buttons.find((button) => button.dataset.round);
}

/** @param {string} selector */
const element = (selector) => /** @type {HTMLElement} */ (document.querySelector(selector));
