"use strict";

/**
 * @typedef {{name: string, group: string, state: string, mw: number, measured: boolean, offSince?: string, tooLong: boolean, watchOnly: boolean, why: string}} FeederView
 * @typedef {{authority: string, orderedMw: number, offMw: number, unseenMw: number, openedMw?: number, rotateS: number, slot: string, dispatcher: string, lapsed: boolean, stalled: boolean, halted: boolean, standDowns: {dispatcher: string, given: string}[], unsure: boolean, watchOnly: boolean, feeders: FeederView[]}} SheddingView
 */

/** @param {FeederView} feeder */
const inTrouble = ({ state, tooLong }) => tooLong || /FAILED|SILENT/.test(state);

/** @param {FeederView} feeder */
function feederLine({ name, state, mw, measured, offSince, tooLong, watchOnly, why }) {
  const facts = [(watchOnly ? "WATCH ONLY, would be " : "") + word(state), `${mw} MW${measured ? "" : " (usual)"}`, offSince && `opened at ${dateAndTime(Date.parse(offSince))}`, tooLong && "TOO LONG", why];
  return make("p", "", `${name}: ${facts.filter(Boolean).join(", ")}`);
}

/** No fold mixes feeders that count as off with others, so the folds add up to the heading. @param {FeederView} feeder */
function kindOf({ state, offSince, tooLong, watchOnly }) {
  const detail = (state === "STATE_SILENT" && offSince && ", last seen off") || (state === "STATE_OFF" && tooLong && " for too long") || "";
  return (watchOnly ? "would be " : "") + word(state) + detail;
}

/** One fold for each state. Those in trouble come first but for the silent, which may be many, and a long one begins closed. @param {FeederView[]} feeders */
function feederLists(feeders) {
  const LONG = 8;
  const heard = feeders.filter(({ state }) => state !== "STATE_SILENT");
  const kinds = new Set([...heard.filter(inTrouble), ...heard, ...feeders].map(kindOf));
  return [...kinds].map((kind) => {
    const some = feeders.filter((feeder) => kindOf(feeder) === kind), mw = some.reduce((sum, feeder) => sum + feeder.mw, 0);
    const fold = folded(`${some.length} ${kind}, ${Number(mw.toFixed(3))} MW`, ...some.map(feederLine));
    return Object.assign(fold, { className: inTrouble(some[0]) ? "bad" : "", open: some.length <= LONG });
  });
}

/** @param {number} s */
function exactDuration(s) {
  const parts = Object.entries({ h: Math.floor(s / 3600), min: Math.floor(s / 60) % 60, s: s % 60 });
  return parts.flatMap(([unit, count]) => (count ? `${count} ${unit}` : [])).join(" ");
}

/** @param {string} authority */
const unseenOrders = (authority) => make("p", "hint", `This host does not see orders to shed load in ${authority}, or their failures. Ask a dispatcher's host.`);

/** What one authority has ordered, and what is off. @param {SheddingView} view @param {Openers} open */
function sheddingPanel({ authority, orderedMw, offMw, unseenMw, openedMw, rotateS, slot, dispatcher, lapsed, stalled, halted, standDowns = [], unsure, watchOnly, feeders }, open) {
  const off = watchOnly ? `watch only, ${offMw} MW would be off` : `off ${offMw} MW`;
  const unseen = unseenMw && !unsure ? `, of which ${unseenMw} MW are NOT KNOWN and only last seen so` : "";
  const opened = openedMw ? `, and ${openedMw} MW more are open by name` : "";
  const halt = (halted && "A stand-down has ended the order. ") || (lapsed && "The order has lapsed. ") || (stalled && "No host is carrying the order on. ") || "";
  const order = [rotateS && !halt ? `Rotating every ${exactDuration(rotateS)}. ` : "", "The ", link("newest step", () => open.round(authority, slot)), ` is from ${dispatcher}.`];
  return [
    make("h2", "", `${authority}: ${unsure ? "NOT KNOWN, and last seen as " : ""}ordered ${orderedMw} MW, ${off}${unseen}${opened} `, badge("BASIS_CLAIMED")),
    ...standDowns.map((down) => make("p", "bad", `STANDS DOWN, as ordered by ${down.dispatcher} at ${dateAndTime(Date.parse(down.given))}. Nothing is closed, rotated or made up for.`)),
    make("p", halt ? "bad" : "hint", halt, ...(slot === "0" ? [] : order)),
    make("div", "feeders", ...feederLists(feeders)),
  ];
}
