"use strict";

/** Shows a page of one authority's slots, by time of day. */
class HistoryPanel {
  static PER_LINE = 30;
  static SLOTS = 5 * HistoryPanel.PER_LINE;
  /** A page that can still change is read again this often. */
  static REREAD_MS = 5000;

  /** @param {Openers} open */
  constructor(open) {
    this.open = open;
    /** @type {AuthorityView | undefined} */
    this.authority = undefined;
    /** The host's present slot, and the page's first. While following is set, the page moves with the present. */
    this.present = this.from = 0;
    this.following = true;
    /** When the host started, by its clock. It knows of no incident before that. */
    this.since = 0;
    /** Counts the reads, so that a late answer cannot replace a newer one. */
    this.reads = 0;
    this.rereadAt = Infinity;
    this.time = /** @type {HTMLInputElement} */ (element("#history input"));
    this.time.onchange = () => this.authority && this.time.value && this.centre(slotAt(this.authority, Date.parse(`${this.time.value}Z`)));
    element("#history .earlier").onclick = () => this.turnTo(this.from - HistoryPanel.SLOTS);
    element("#history .later").onclick = () => this.turnTo(this.from + HistoryPanel.SLOTS);
    element("#history .now").onclick = () => this.turnTo(Infinity);
    element("#history .close").onclick = () => this.show(undefined, 0);
  }

  /** @param {AuthorityView | undefined} authority @param {number} now by the host's clock */
  show(authority, now) {
    this.authority = authority;
    element("#history").hidden = !authority;
    if (!authority) return;
    this.rereadAt = Infinity;
    this.update(authority, now);
    this.turnTo(Infinity);
    element("#history").scrollIntoView({ block: "nearest" });
  }

  /** @param {AuthorityView} authority @param {number} now */
  update(authority, now) {
    this.authority = authority;
    this.present = slotAt(authority, now);
    element("#history h2").textContent = `History of ${authority.name}`;
    element("#history .since").textContent = `This host started ${duration(now - this.since)} ago, and lists no outage from before that. The slots below go further back.`;
    fill(element("#history .incidents"), [authority.name, authority.incidents, authority.incidents.map((incident) => lasts(authority, incident.toSlot))], () => authority.incidents.toReversed().map((incident) => this.incidentLine(authority, incident)));
    if (Date.now() >= this.rereadAt) void this.read();
  }

  /** @param {AuthorityView} authority @param {IncidentView} incident */
  incidentLine(authority, { kind, fromSlot, toSlot, rounds, partial }) {
    const from = slotStart(authority, fromSlot), to = slotStart(authority, Number(toSlot) + 1);
    const what = kind === "KIND_QUIET" ? "no rounds" : `${rounds} ${rounds === 1 ? "round" : "rounds"} ${kind === "KIND_NOT_SAVED" ? "not saved by the deadline" : "with no winner"}`;
    const doubt = partial ? [make("span", "hint partial", " (partial: this host did not see all of that time, so the start and length may be wrong)")] : [];
    return make("p", "", link(dateAndTime(from), () => this.centre(Number(fromSlot))), lasts(authority, toSlot) ? `: ${what} in ${duration(to - from)}, and nothing has been decided since` : ` for ${duration(to - from)}: ${what}`, ...doubt);
  }

  /** @param {number} slot */
  centre(slot) {
    this.turnTo(slot - 2 * HistoryPanel.PER_LINE);
  }

  /** @param {number} from */
  turnTo(from) {
    this.following = from + HistoryPanel.SLOTS > this.present;
    this.from = from;
    fill(element("#history .slots"), "reading", () => [make("p", "hint", "Reading. The host may have to ask the voters.")]);
    void this.read();
  }

  async read() {
    const { authority } = this, { PER_LINE, SLOTS, REREAD_MS } = HistoryPanel, read = ++this.reads;
    if (!authority) return;
    const from = this.following ? this.present + PER_LINE - SLOTS : this.from;
    this.from = Math.max(from - (from % PER_LINE), PER_LINE);
    this.rereadAt = Infinity;
    if (document.activeElement !== this.time) this.time.value = dateAndTime(slotStart(authority, this.from + 2 * PER_LINE)).slice(0, 19).replace(" ", "T");
    /** @type {{slots: RoundView[], failure?: string}} */
    const { slots, failure } = await call("AgentService/ListSlots", { authority: authority.name, fromSlot: this.from, limit: SLOTS })
      .catch((error) => ({ slots: [], failure: explain(error) }));
    if (read !== this.reads) return;
    const unsettled = slots.some(({ state }) => ["STATE_OPEN", "STATE_OVERDUE", "STATE_CATCHING_UP"].includes(state));
    if (this.following || failure || unsettled) this.rereadAt = Date.now() + REREAD_MS;
    fill(element("#history .slots"), [slots, failure], () => (failure ? [make("p", "bad", failure)] : this.lines(authority, slots)));
  }

  /** @param {AuthorityView} authority @param {RoundView[]} slots */
  lines(authority, slots) {
    const lines = [make("p", "hint", `${dateAndTime(slotStart(authority, this.from)).slice(0, 10)}, UTC. A white slot had no round. A grey one is archived, or not known yet.`)];
    for (let at = 0; at < slots.length; at += HistoryPanel.PER_LINE) {
      const bars = slots.slice(at, at + HistoryPanel.PER_LINE).map(({ slot, state, late, winner, motion, learned }) => {
        const opened = motion?.opened ?? new Date(slotStart(authority, slot)).toISOString();
        // A host that has no voter learns an outcome only by asking, so its own times say nothing.
        const tookMs = learned && authority.followed ? Date.parse(learned) - Date.parse(opened) : NaN;
        return roundBar(authority, authority.marks.find((mark) => mark.slot === slot && mark.state === state) ?? { slot, state, late: late && authority.followed, undecided: state === "STATE_SAVED" && !winner, opened, tookMs }, this.open);
      });
      lines.push(make("div", "line", make("span", "hint", timeOfDay(slotStart(authority, slots[at].slot))), make("div", "bars", ...bars)));
    }
    return lines;
  }
}

/** An outage has not ended if no round has followed it. @param {AuthorityView} authority @param {string} toSlot */
function lasts(authority, toSlot) {
  return authority.marks.every((mark) => Number(mark.slot) <= Number(toSlot));
}
