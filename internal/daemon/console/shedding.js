"use strict";

/**
 * @typedef {{name: string, group: string, state: string, mw: number, measured: boolean, offSince?: string, tooLong: boolean, why: string}} FeederView
 * @typedef {{authority: string, orderedMw: number, offMw: number, rotateS: number, slot: string, dispatcher: string, lapsed: boolean, unsure: boolean, watchOnly: boolean, feeders: FeederView[]}} SheddingView
 */

/** @param {FeederView} feeder */
const inTrouble = ({ state, tooLong }) => tooLong || /FAILED|SILENT/.test(state);

/** @param {FeederView} feeder */
function feederLine({ name, state, mw, measured, offSince, why }) {
  const facts = [word(state), `${mw} MW${measured ? "" : " (usual)"}`, offSince && `opened at ${timeOfDay(Date.parse(offSince))}`, why];
  return make("p", "", `${name}: ${facts.filter(Boolean).join(", ")}`);
}

/** One fold for each state. Those in trouble come first, and a long one begins closed. @param {FeederView[]} feeders */
function feederLists(feeders) {
  const LONG = 8;
  /** @param {FeederView} feeder */
  const kindOf = ({ state, tooLong }) => (tooLong ? "off for too long" : word(state));
  const kinds = new Set([...feeders.filter(inTrouble), ...feeders].map(kindOf));
  return [...kinds].map((kind) => {
    const some = feeders.filter((feeder) => kindOf(feeder) === kind), mw = some.reduce((sum, feeder) => sum + feeder.mw, 0);
    const fold = folded(`${some.length} ${kind}, ${Number(mw.toFixed(3))} MW`, ...some.map(feederLine));
    return Object.assign(fold, { className: inTrouble(some[0]) ? "bad" : "", open: some.length <= LONG });
  });
}

/** What one authority has ordered, and what is off. @param {SheddingView} view @param {Openers} open */
function sheddingPanel({ authority, orderedMw, offMw, rotateS, slot, dispatcher, lapsed, unsure, watchOnly, feeders }, open) {
  const off = watchOnly ? `watch only, ${offMw} MW would be off` : `off ${offMw} MW`;
  const order = [rotateS ? `Rotating every ${duration(rotateS * 1000)}. ` : "", "The ", link("newest step", () => open.round(authority, slot)), ` is from ${dispatcher}.`];
  return [
    make("h2", "", `${authority}: ${unsure ? "NOT KNOWN, and last seen as " : ""}ordered ${orderedMw} MW, ${off} `, badge("BASIS_CLAIMED")),
    make("p", lapsed ? "bad" : "hint", lapsed ? "The order has lapsed. " : "", ...(slot === "0" ? [] : order)),
    make("div", "feeders", ...feederLists(feeders)),
  ];
}
