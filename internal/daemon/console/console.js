"use strict";

/** Keeps the page in step with one host. */
class MeshConsole {
  static REFRESH_MS = 1000;
  static IMPACT_MS = 5000;

  constructor() {
    /** @type {{network: string, manifest: string, map: MeshMap, index: Map<string, number>} | undefined} */
    this.mesh = undefined;
    /** @type {StatusView | undefined} */
    this.status = undefined;
    /** @type {Map<string, HTMLElement>} */
    this.rows = new Map();
    /** What the detail panel is about: a host, a round, or nothing. A round that is settled is not read again. */
    this.host = "";
    /** What was said of the chosen host when it was opened, since a status leaves out those that are ok. @type {HostView | undefined} */
    this.hostView = undefined;
    /** What is reported of the chosen host, and when that was last asked for. @type {{view?: SuspectView, askedAt: number}} */
    this.suspect = { askedAt: 0 };
    /** @type {Map<string, ReleasesView | undefined>} */
    this.releases = new Map();
    /** @type {{authority: string, slot: string, reading?: boolean, settled?: boolean} | undefined} */
    this.round = undefined;
    this.updated = 0;
    /** @type {Openers} */
    this.open = {
      host: (name) => this.select(name, undefined),
      round: (authority, slot) => this.select("", { authority, slot }),
      authority: (name) => this.history.show(this.status?.authorities.find((a) => a.name === name), Date.parse(this.status?.taken ?? "")),
    };
    this.history = new HistoryPanel(this.open);

    const takeLink = () => {
      if (location.hash) sessionStorage.setItem("credential", location.hash.slice(1));
      history.replaceState(null, "", location.pathname);
    };
    takeLink();
    addEventListener("hashchange", takeLink);
    element("#login").onsubmit = (event) => {
      event.preventDefault();
      sessionStorage.setItem("credential", /** @type {HTMLInputElement} */ (element("#credential")).value.trim());
    };
  }

  async run() {
    for (;;) {
      const admitted = () => sessionStorage.getItem("credential") !== null;
      if (admitted() && !document.hidden) await this.refresh().then(() => this.report(""), (error) => this.report(explain(error)));
      element("#login").hidden = admitted();
      element("#view").hidden = !admitted() || !this.mesh;
      await new Promise((resolve) => setTimeout(resolve, MeshConsole.REFRESH_MS));
    }
  }

  /** An old view must never pass for a live one. @param {string} trouble */
  report(trouble) {
    const header = element("header"); // It keeps its height, or the page below would move.
    header.style.height = trouble && this.updated ? header.style.height || `${header.getBoundingClientRect().height}px` : "";
    Object.assign(element("#trouble"), { hidden: !trouble, textContent: (this.updated ? "No update. " : "") + trouble });
    element("#view").classList.toggle("stale", trouble !== "");
    element("#ready").hidden = element("#health").hidden = trouble !== "";
    element("#voting").hidden = trouble !== "" || !element("#voting").textContent;
    element("#age").textContent = trouble ? (this.updated ? `${duration(Date.now() - this.updated)} old` : "") : `updated ${timeOfDay(this.updated)} UTC`;
    if (trouble) document.title = "(no update) Quarantine Mesh";
  }

  async refresh() {
    /** @type {StatusView} */
    const status = await call("OperatorService/Status", { rounds: 20 });
    /** @type {{authorities: SheddingView[], elsewhere: string[]}} */
    const { authorities: orders, elsewhere } = await call("DispatchService/Shedding", {});
    if (this.mesh && this.mesh.network !== status.network) {
      this.select("", undefined);
      this.history.show(undefined, 0);
    }
    if (this.mesh?.network !== status.network || this.mesh.manifest !== status.manifest) this.mesh = { network: status.network, ...await this.loadMesh() };
    // What is said of a host that is ok depends on the others, and on its agents.
    if (this.host && JSON.stringify([status.manifest, status.troubled, status.concerns]) !== JSON.stringify([this.status?.manifest, this.status?.troubled, this.status?.concerns])) void this.readHost(this.host);
    this.history.since = Date.parse(status.taken) - 1000 * Number(status.uptimeS);
    this.status = status;
    this.updated = Date.now();
    const { map, index } = this.mesh, states = new Map(status.troubled.map((host) => [host.name, word(host.state)]));
    map.paint(map.graph.hosts.map((name) => states.get(name) ?? "ok"), status.authorities.flatMap((a) => index.get(a.acting) ?? []),
      status.linksDown.map(({ a, b }) => ({ a: index.get(a) ?? 0, b: index.get(b) ?? 0, state: "down" })));
    this.showHeader(status);
    fill(element("#concerns"), [status.troubled, status.concerns, status.suspectsUnknown, status.avoided], () => attentionLines(status, this.open));
    element("#suspects").hidden = status.suspects.length === 0;
    fill(element("#suspects"), [status.suspects, status.troubled], () => suspectsPanel(status, this.open));
    if (this.host && Date.now() > this.suspect.askedAt + MeshConsole.IMPACT_MS) void this.readSuspect(this.host);
    element("#shedding").hidden = orders.length + elsewhere.length === 0;
    fill(element("#shedding"), [orders, elsewhere], () => [...orders.flatMap((view) => sheddingPanel(view, this.open)), ...elsewhere.map(unseenOrders)]);
    this.showAuthorities(status);
    const inHistory = status.authorities.find((a) => a.name === this.history.authority?.name);
    if (inHistory) this.history.update(inHistory, Date.parse(status.taken));
    this.showDetail();
  }

  /** @param {StatusView} status */
  showHeader({ host, network, manifest, hosts, linksUp, authorities, readiness: { ready, reasons }, concerns: { length } }) {
    const voting = votingTrouble(authorities, linksUp === 0 && hosts > 1);
    if (element("#voting").textContent !== voting) element("#voting").textContent = voting; // A screen reader says each change.
    element("#source").textContent = `as host ${host} sees it · network ${network.slice(0, 12)} · manifest ${manifest} · ${hosts} hosts`;
    Object.assign(element("#ready"), { className: ready ? (voting ? "" : "good") : "bad", textContent: ready ? "this host is able to vote" : `this host cannot vote: ${reasons.join("; ")}` });
    Object.assign(element("#health"), { className: length ? "bad" : "good", textContent: `${length || "nothing"} ${length > 1 ? "need" : "needs"} attention` });
    document.title = `${length ? `(${length}) ` : ""}${voting || "Quarantine Mesh"}`;
  }

  /** Those that need attention come first. @param {StatusView} status */
  showAuthorities({ authorities, taken }) {
    const ordered = authorities.toSorted((a, b) => Number(b.concerns.length > 0) - Number(a.concerns.length > 0));
    const rows = ordered.map((authority) => {
      const row = this.rows.get(authority.name) ?? make("tr", ""), last = authority.marks.at(-1);
      this.rows.set(authority.name, row);
      fill(row, authority, () => authorityCells(authority, this.open));
      row.lastElementChild?.replaceChildren(last ? duration(Date.parse(taken) - Date.parse(last.opened)) : "");
      return row;
    });
    fill(element("#authorities"), ordered.map((authority) => authority.name), () => rows);
  }

  async loadMesh() {
    /** @type {{manifest: string, hosts: HostView[], links: LinkView[]}} */
    const { manifest, hosts, links } = await call("OperatorService/Hosts", { links: true });
    const names = hosts.filter((host) => host.state !== "STATE_RETIRED").map((host) => host.name);
    const index = new Map(names.map((name, at) => [name, at]));
    /** @type {MeshGraph} */
    const graph = { hosts: names, links: links.map(({ a, b }) => [index.get(a) ?? 0, index.get(b) ?? 0]) };
    element("#view").hidden = false; // The map takes its size from the page.
    return { manifest, index, map: new MeshMap(element("#map"), graph, (host) => this.open.host(names[host] ?? "")) };
  }

  /** @param {string} host @param {MeshConsole["round"]} round */
  select(host, round) {
    Object.assign(this, { host, round, suspect: { askedAt: 0 } });
    element("#detail").hidden = !host && !round;
    this.shade(host, []);
    if (round) this.fillDetail("reading", () => [make("h2", "", `${round.authority}/${round.slot}`), make("p", "hint", "Reading. The host may have to ask the voters.")]);
    this.showDetail();
    if (host) void this.readHost(host).then(() => this.readReleases());
    if (host) void this.readSuspect(host);
    element("#detail").scrollIntoView({ block: "nearest" });
  }

  /** A failure needs no word of its own: the next refresh meets it too. @param {string} name */
  async readHost(name) {
    /** @type {{hosts: HostView[]}} */
    const { hosts } = await call("OperatorService/Hosts", {}).catch(() => ({ hosts: [] }));
    this.hostView = hosts.find((host) => host.name === name && host.state === "STATE_OK");
    this.showDetail();
  }

  /** A host that has left the mesh is refused, and has no such part. @param {string} name */
  async readSuspect(name) {
    const { suspect } = this;
    suspect.askedAt = Infinity;
    /** @type {{suspects: SuspectView[]}} */
    const { suspects } = await call("OperatorService/Suspects", { hosts: [name] }).catch(() => ({ suspects: [] }));
    Object.assign(suspect, { view: suspects[0], askedAt: Date.now() });
    this.showDetail();
  }

  /** This asks every host, and may take seconds. */
  async readReleases() {
    /** @type {{hosts: HostView[]}} */
    const asked = await call("OperatorService/Hosts", { releases: true }).catch(() => ({ hosts: [] }));
    this.releases = new Map(asked.hosts.map((host) => [host.name, host.releases]));
    this.showDetail();
  }

  /** @param {string} host @param {string[]} related */
  shade(host, related) {
    const { map, index } = this.mesh ?? {};
    map?.select(index?.get(host) ?? -1, related.flatMap((name) => index?.get(name) ?? []));
  }

  /** @param {unknown} data @param {() => HTMLElement[]} render */
  fillDetail(data, render) {
    fill(element("#detail"), [this.host, this.round?.authority, this.round?.slot, data], () =>
      [...render(), Object.assign(make("button", "link close", "close"), { onclick: () => this.select("", undefined) })]);
  }

  showDetail() {
    if (!this.mesh || !this.status) return;
    const { network, troubled } = this.status, { map, index } = this.mesh, at = index.get(this.host) ?? -1;
    if (this.round) void this.showRound(this.round, network);
    if (!this.host) return;
    const host = [...troubled, this.hostView].find((view) => view?.name === this.host) ?? { name: this.host, state: "STATE_OK", reason: "", basis: "", dependents: [], evidence: false };
    const neighbours = map.graph.links.flatMap(([a, b]) => (a === at || b === at ? map.graph.hosts[a + b - at] : []));
    const releases = this.releases.get(host.name), suspect = this.suspect.view;
    this.shade(host.name, [...host.dependents, ...(suspect?.impact?.cutOff ?? [])]);
    this.fillDetail([host, neighbours, releases, suspect], () => [...hostPanel({ ...host, releases }, neighbours, network, this.open), ...(suspect ? suspectLines(suspect, this.open) : [])]);
  }

  /** @param {NonNullable<MeshConsole["round"]>} round @param {string} network */
  async showRound(round, network) {
    if (round.reading || round.settled) return;
    round.reading = true;
    /** @type {WhyView | string} */
    const why = await call("OperatorService/Why", { authority: round.authority, slot: round.slot }).catch(explain);
    round.reading = false;
    if (this.round !== round) return;
    if (typeof why === "string") return this.fillDetail(why, () => [make("h2", "", `${round.authority}/${round.slot}`), make("p", "bad", why)]);
    // The opener's word on who was missing follows a round by some seconds, and a failure's certificate whenever a quorum is back.
    const { state, motion } = why.result, old = Date.parse(this.status?.taken ?? "") - Date.parse(motion?.deadline ?? "") > 60000;
    round.settled = state === "STATE_EMPTY" || state === "STATE_ARCHIVED" || (state === "STATE_SAVED" && (why.missingKnown || old));
    this.shade("", why.missing);
    this.fillDetail([why.findings, why.certified], () => roundPanel(why, network, this.open));
  }
}

const meshConsole = new MeshConsole();
void meshConsole.run();
