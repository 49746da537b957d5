"use strict";

/**
 * @typedef {{name: string, group: string, state: string, mw: number, measured: boolean, offSince?: string, tooLong: boolean, why: string}} FeederView
 * @typedef {{authority: string, orderedMw: number, offMw: number, rotateS: number, slot: string, dispatcher: string, lapsed: boolean, unsure: boolean, watchOnly: boolean, feeders: FeederView[]}} SheddingView
 */

/** @param {FeederView} feeder */
const inTrouble = ({ state, tooLong }) => tooLong || /FAILED|SILENT/.test(state);

/** @param {FeederView} feeder */
function feederLine(feeder) {
  const { name, state, mw, measured, offSince, tooLong, why } = feeder;
  const facts = [word(state), `${mw} MW${measured ? "" : " (usual)"}`, offSince && `opened at ${timeOfDay(Date.parse(offSince))}`, tooLong && "too long", why];
  return make("p", inTrouble(feeder) ? "bad" : "", `${name}: ${facts.filter(Boolean).join(", ")}`);
}

/** What one authority has ordered, and what is off. @param {SheddingView} view @param {Openers} open */
function sheddingPanel({ authority, orderedMw, offMw, rotateS, slot, dispatcher, lapsed, unsure, watchOnly, feeders }, open) {
  const off = watchOnly ? `watch only, ${offMw} MW would be off` : `off ${offMw} MW`;
  const order = [rotateS ? `Rotating every ${duration(rotateS * 1000)}. ` : "", "The ", link("newest step", () => open.round(authority, slot)), ` is from ${dispatcher}.`];
  return [
    make("h2", "", `${authority}: ${unsure ? "NOT KNOWN, and last seen as " : ""}ordered ${orderedMw} MW, ${off} `, badge("BASIS_CLAIMED")),
    make("p", lapsed ? "bad" : "hint", lapsed ? "The order has lapsed. " : "", ...(slot === "0" ? [] : order)),
    make("div", "feeders", ...feeders.toSorted((a, b) => Number(inTrouble(b)) - Number(inTrouble(a))).map(feederLine)),
  ];
}
