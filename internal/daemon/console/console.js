"use strict";

/** Keeps the page in step with one host. */
class MeshConsole {
  static REFRESH_MS = 1000;

  constructor() {
    /** @type {{manifest: string, map: MeshMap, index: Map<string, number>} | undefined} */
    this.mesh = undefined;
    /** @type {Map<string, HostView>} */
    this.troubled = new Map();
    /** What each element shows, so that one that has not changed keeps its focus. @type {Map<string, string>} */
    this.shown = new Map();
    this.selected = "";
    this.updated = 0;
    /** @type {Openers} */
    this.open = { host: (name) => this.showHost(name), round: (round) => void this.showRound(round) };

    const takeLink = () => {
      if (location.hash) sessionStorage.setItem("credential", location.hash.slice(1));
      history.replaceState(null, "", location.pathname);
    };
    takeLink();
    addEventListener("hashchange", takeLink);
    MeshConsole.element("login").onsubmit = (event) => {
      event.preventDefault();
      sessionStorage.setItem("credential", /** @type {HTMLInputElement} */ (MeshConsole.element("credential")).value.trim());
    };
  }

  /** @param {string} id */
  static element(id) {
    return /** @type {HTMLElement} */ (document.getElementById(id));
  }

  /** @template T @param {string} method @param {object} request @returns {Promise<T>} */
  static async call(method, request) {
    const response = await fetch(`qmesh.v1.OperatorService/${method}`, {
      method: "POST",
      headers: { "Content-Type": "application/json", Authorization: `Bearer ${encodeURIComponent(sessionStorage.getItem("credential") ?? "")}` },
      body: JSON.stringify(request),
      signal: AbortSignal.timeout(5000),
    });
    if (response.ok) return response.json();
    if (response.status === 401 || response.status === 403) sessionStorage.removeItem("credential");
    const failure = await response.json().catch(() => ({ message: "The host does not answer" }));
    throw new Error(failure.message);
  }

  async run() {
    for (;;) {
      const admitted = sessionStorage.getItem("credential") !== null;
      MeshConsole.element("login").hidden = admitted;
      MeshConsole.element("view").hidden = !admitted;
      if (admitted && !document.hidden) await this.refresh().then(() => this.report(""), (error) => this.report(error.message));
      await new Promise((resolve) => setTimeout(resolve, MeshConsole.REFRESH_MS));
    }
  }

  /** An old view must never pass for a live one. @param {string} trouble */
  report(trouble) {
    const age = Math.round((Date.now() - this.updated) / 1000);
    Object.assign(MeshConsole.element("trouble"), { hidden: !trouble, textContent: `No update: ${trouble}.` });
    MeshConsole.element("view").classList.toggle("stale", trouble !== "");
    MeshConsole.element("ready").hidden = trouble !== "";
    MeshConsole.element("age").textContent = trouble ? (this.updated ? `${age} s old` : "") : "live";
  }

  async refresh() {
    /** @type {StatusView} */
    const status = await MeshConsole.call("Status", { rounds: 20 });
    if (this.mesh?.manifest !== status.manifest) this.mesh = await this.loadMesh();
    const { map, index } = this.mesh;
    this.updated = Date.now();
    this.troubled = new Map(status.troubled.map((host) => [host.name, host]));
    map.paint(map.graph.hosts.map((name) => word(this.troubled.get(name)?.state ?? "STATE_OK")), status.authorities.flatMap((a) => index.get(a.acting) ?? []));

    const { ready, reasons } = status.readiness;
    MeshConsole.element("source").textContent = `as host ${status.host} sees it · network ${status.network.slice(0, 12)} · manifest ${status.manifest} · ${status.hosts} hosts`;
    Object.assign(MeshConsole.element("ready"), { className: ready ? "good" : "bad", textContent: ready ? "able to vote" : `cannot vote: ${reasons.join("; ")}` });
    this.fill("attention", [status.troubled, status.concerns], () => attentionPanel(status, this.open));
    const followedFirst = status.authorities.toSorted((a, b) => Number(b.followed) - Number(a.followed));
    this.fill("authorities", followedFirst, () => followedFirst.map((authority) => authorityRow(authority, this.open)));
    if (this.selected) this.showHost(this.selected);
  }

  async loadMesh() {
    /** @type {{manifest: string, hosts: HostView[], links: {a: string, b: string}[]}} */
    const { manifest, hosts, links } = await MeshConsole.call("Hosts", { links: true });
    const names = hosts.filter((host) => host.state !== "STATE_RETIRED").map((host) => host.name);
    const index = new Map(names.map((name, at) => [name, at]));
    /** @type {MeshGraph} */
    const graph = { hosts: names, links: links.map(({ a, b }) => [index.get(a) ?? 0, index.get(b) ?? 0]) };
    return { manifest, index, map: new MeshMap(MeshConsole.element("map"), graph, (host) => this.showHost(names[host] ?? "")) };
  }

  /** @param {string} id @param {unknown} data @param {() => HTMLElement[]} render */
  fill(id, data, render) {
    const key = JSON.stringify(data);
    if (this.shown.get(id) === key) return;
    this.shown.set(id, key);
    MeshConsole.element(id).replaceChildren(...render());
  }

  /** @param {unknown} data @param {() => HTMLElement[]} render */
  showDetail(data, render) {
    const detail = MeshConsole.element("detail");
    detail.hidden = false;
    this.fill("detail", data, () => {
      detail.scrollIntoView({ block: "nearest" });
      return [...render(), Object.assign(make("button", "link close", "close"), { onclick: () => this.showHost("") })];
    });
  }

  /** @param {string} name empty to show none */
  showHost(name) {
    if (!this.mesh) return;
    const { map, index } = this.mesh, at = index.get(name) ?? -1;
    const host = this.troubled.get(name) ?? { name, state: "STATE_OK", reason: "", basis: "", dependents: [] };
    this.selected = name;
    map.select(at, host.dependents.flatMap((dependent) => index.get(dependent) ?? []));
    MeshConsole.element("detail").hidden = !name;
    const neighbours = map.graph.links.flatMap(([a, b]) => (a === at || b === at ? map.graph.hosts[a + b - at] : []));
    if (name) this.showDetail(host, () => hostPanel(host, neighbours, this.open));
  }

  /** @param {RoundView} round */
  async showRound({ authority, slot }) {
    this.showHost("");
    try {
      /** @type {WhyView} */
      const why = await MeshConsole.call("Why", { authority, slot });
      this.showDetail(why.findings, () => roundPanel(why));
    } catch (error) {
      this.showDetail(String(error), () => [make("p", "", String(error))]);
    }
  }
}

const meshConsole = new MeshConsole();
void meshConsole.run();
