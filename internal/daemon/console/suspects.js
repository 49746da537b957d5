"use strict";

/** One mishap needs none, and a quarantined host is listed as that. @param {SuspectView} suspect */
const needsAttention = ({ suspicion, state }) => /REPEATED|CONFIRMED/.test(suspicion) && !/CONFINED|REMOVED/.test(state);

/** @param {string[]} headings @param {HTMLElement[]} rows */
const table = (headings, rows) => make("table", "", make("thead", "", make("tr", "", ...headings.map((text) => make("th", "", text)))), make("tbody", "", ...rows));

/** @param {StatusView} status @param {Openers} open */
function suspectsPanel({ suspects, troubled }, open) {
  const MOST = 10;
  const rows = suspects.slice(0, MOST).map((suspect) => make("tr", "",
    make("td", needsAttention(suspect) ? "bad" : "", link(suspect.name, () => open.host(suspect.name))),
    make("td", "", word(suspect.suspicion)),
    make("td", "", `${suspect.reporters}`),
    make("td", "", dateAndTime(Date.parse(suspect.last))),
    make("td", "", [/OK|SUSPECT/.test(suspect.state) ? "" : word(suspect.state), suspect.avoided ? "avoided" : "", suspect.alike.length ? `or ${suspect.alike.join(", ")}` : ""].filter(Boolean).join("; "))));
  const rest = suspects.slice(MOST).map((suspect) => suspect.name);
  const unheard = troubled.filter(({ state, down }) => down || /DOWN|CUT_OFF/.test(state)).map((host) => host.name);
  return [
    make("h2", "", "Suspects of the last day ", badge("BASIS_CLAIMED")),
    table(["Host, in rank", "Suspicion", "Reporters", "Last seen", "Remarks"], rows),
    ...(rest.length ? [make("p", "", "Then: ", ...hostLinks(rest, open))] : []),
    ...(unheard.length ? [make("p", "hint", "Not asked, since they are down or cut off: ", ...hostLinks(unheard, open))] : []),
  ];
}

/** @param {ReportView} report @param {Openers} open */
function reportLine({ by, first, last, saw, alike }, open) {
  const doubt = alike.length ? [" Or else it was ", ...hostLinks(alike, open)] : [];
  return make("p", "", badge("BASIS_CLAIMED"), " ", link(by, () => open.host(by)), `, from ${dateAndTime(Date.parse(first))} until ${dateAndTime(Date.parse(last))}: ${saw}.`, ...doubt);
}

/** @param {ImpactView} impact @param {Openers} open */
function impactLines({ unknown, cutOff, authorities }, open) {
  if (unknown) return [make("p", "hint", `That is not known here: ${unknown}.`)];
  /** @param {number} hosts */
  const spare = (hosts) => make("td", hosts > 0 ? "" : "bad", hosts < 0 ? "down" : `${hosts}`);
  const rows = authorities.map((a) => make("tr", "", make("td", "", a.name), spare(a.spareNow), spare(a.spareIfStopped), spare(a.spareIfRevoked)));
  return [
    cutOff.length ? make("p", "bad", `That would cut off ${cutOff.length}, shaded on the map: `, ...hostLinks(cutOff, open)) : make("p", "", "That would cut nobody off."),
    ...(rows.length ? [table(["Hosts to spare", "Now", "If stopped", "If revoked"], rows), make("p", "hint", "Any host may be the one that fails, a relay too. So these can be below the spare voters.")] : []),
  ];
}

/** What is reported of any host, and what doing without it would do. @param {SuspectView} suspect @param {Openers} open */
function suspectLines({ suspicion, alike, reports, impact }, open) {
  const SHOWN = 4, lines = reports.map((report) => reportLine(report, open));
  const parts = lines.length ? [make("h3", "", `Reports against it: ${word(suspicion)}`), ...lines.slice(0, SHOWN)] : [];
  if (lines.length > SHOWN) parts.push(folded(`and ${lines.length - SHOWN} more`, ...lines.slice(SHOWN)));
  if (alike.length) parts.push(make("p", "", "The evidence cannot tell it from ", ...hostLinks(alike, open)));
  if (impact) parts.push(make("h3", "", "If it is stopped or revoked"), ...impactLines(impact, open), ...impact.next.map(({ why, command }) => make("p", "next", `${why}: `, make("code", "", command))));
  return parts;
}
