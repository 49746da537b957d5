"use strict";

/**
 * The parts of the host's API that the console reads.
 * @typedef {{id: string, opened: string, deadline: string, body?: string}} MotionView
 * @typedef {{agent: string, counted: boolean, option: string, note: string}} SeatView
 * @typedef {{authority: string, slot: string, state: string, late: boolean, winner: string, verdict?: string, learned?: string, motion?: MotionView}} RoundView
 * @typedef {{slot: string, state: string, late: boolean, undecided: boolean, opened: string, tookMs: number}} MarkView
 * @typedef {{kind: string, fromSlot: string, toSlot: string, rounds: number, partial: boolean}} IncidentView
 * @typedef {{name: string, state: string, reason: string, basis: string, dependents: string[], since?: string, evidence: boolean, down?: boolean, releases?: ReleasesView}} HostView
 * @typedef {{release: string, sha256: string}} BinaryView
 * @typedef {{architecture: string, running: BinaryView, staged: BinaryView[], trouble: string}} ReleasesView
 * @typedef {{name: string, acting: string, hosts: number, spare: number, spareUnknown: boolean, followed: boolean, quiet: boolean, stopped: string, mayHaveStopped: string, deadlineMs: number,
 *   periodNs: string, offsetNs: string, marks: MarkView[], incidents: IncidentView[], missing: string[], concerns: string[]}} AuthorityView
 * @typedef {{a: string, b: string}} LinkView
 * @typedef {{by: string, first: string, last: string, saw: string, alike: string[]}} ReportView
 * @typedef {{name: string, spareNow: number, spareIfStopped: number, spareIfRevoked: number}} SparesView
 * @typedef {{unknown: string, cutOff: string[], authorities: SparesView[], next: {why: string, command: string}[]}} ImpactView
 * @typedef {{name: string, suspicion: string, state: string, first: string, last: string, alike: string[], reporters: number, reports: ReportView[], avoided: boolean, impact?: ImpactView}} SuspectView
 * @typedef {{host: string, network: string, manifest: string, hosts: number, linksUp: number, uptimeS: string, taken: string, readiness: {ready: boolean, reasons: string[]},
 *   troubled: HostView[], linksDown: LinkView[], authorities: AuthorityView[], concerns: string[], suspectsUnknown: boolean,
 *   suspects: SuspectView[], avoided: string[]}} StatusView
 * @typedef {{result: RoundView, findings: {text: string, basis: string}[], seats: SeatView[], missing: string[], missingKnown: boolean, certified: boolean}} WhyView
 */

/** Calls the host. An error's message is fit to show. @param {string} method @param {object} request @returns {Promise<Response>} */
async function post(method, request) {
  const LONGEST = 1000; // The host would refuse a much longer header before it looked at the credential.
  const credential = (sessionStorage.getItem("credential") ?? "").slice(0, LONGEST).replace(/[^!-~]/g, "?");
  const response = await fetch(`qmesh.v1.${method}`, {
    method: "POST",
    headers: { "Content-Type": "application/json", Authorization: `Bearer ${encodeURIComponent(credential)}` },
    body: JSON.stringify(request),
    // Any other call may have to ask the mesh.
    signal: AbortSignal.timeout(/\/(Status|Shedding)$/.test(method) ? 5000 : 30000),
  }).catch(() => undefined);
  if (response?.ok) return response;
  if (response?.status === 401 || response?.status === 403) {
    sessionStorage.removeItem("credential");
    throw new Error("This host does not accept that credential. Each host has its own");
  }
  const failure = await response?.json().catch(() => undefined);
  throw new Error(failure?.message ? `The host says: ${failure.message}` : "The host does not answer");
}

/** @template T @param {string} method @param {object} request @returns {Promise<T>} */
const call = async (method, request) => (await post(method, request)).json();

/** Saves an export as a file. @param {string} file @param {object} request */
async function download(file, request) {
  const href = URL.createObjectURL(await (await post("AgentService/Export", request)).blob());
  Object.assign(document.createElement("a"), { href, download: file }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60000);
}

/** @param {unknown} error */
const explain = (error) => `${error instanceof Error ? error.message : error}.`;

/** When a slot begins, in ms since 1970. @param {AuthorityView} authority @param {string | number} slot */
const slotStart = (authority, slot) => Number((BigInt(slot) * BigInt(authority.periodNs) + BigInt(authority.offsetNs)) / 1000000n);

/** @param {AuthorityView} authority @param {number} ms */
const slotAt = (authority, ms) => Number((BigInt(Math.round(ms)) * 1000000n - BigInt(authority.offsetNs)) / BigInt(authority.periodNs));
