/** @typedef {{host: number, state: string, from: number, until: number, why: string}} ReportHostState */
/** @typedef {{authority: number, host: number, from: number}} ReportTakeover */
/** @typedef {{links: [number, number][], state: "cut" | "slow", from: number, until: number}} ReportLinkState */

MeshMap.marks.impaired = { colour: "#e69f00", corners: 0, size: 1.4 };

/** The map, with the links that a fault holds drawn over it. */
class ReportMap extends MeshMap {
  static linkColours = { cut: "#d62f2f", slow: "#e69f00" };

  /** @type {ReportLinkState[]} */
  faults = [];

  draw() {
    super.draw();
    const pen = /** @type {CanvasRenderingContext2D} */ (this.canvas.getContext("2d"));
    for (const { links, state } of this.faults) {
      const held = new Set(links.map(String));
      pen.setLineDash(state === "cut" ? [4, 4] : []);
      this.drawLinks(pen, ReportMap.linkColours[state], 2.5, (a, b) => held.has(`${a},${b}`));
    }
    pen.setLineDash([]);
  }
}

/** Draws the report's map as the mesh was at the time on the slider. */
function showReportMap() {
  /** @param {string} id */
  const part = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
  /** @type {MeshGraph & {authorities: number[], takeovers: ReportTakeover[], states: ReportHostState[], linkStates: ReportLinkState[]}} */
  const mesh = JSON.parse(part("mesh").textContent ?? "");
  const slider = /** @type {HTMLInputElement} */ (part("time"));

  const map = new ReportMap(part("map"), mesh, (host) => {
    const story = mesh.states.filter((s) => s.host === host).map((s) => s.why);
    part("host").textContent = host < 0 ? "" : `Host ${mesh.hosts[host]}: ${story.join("; ") || "no fault or attack"}.`;
  });

  function paint() {
    const now = slider.valueAsNumber;
    const states = mesh.hosts.map(() => "ok");
    for (const s of mesh.states) if (s.from <= now && now < s.until) states[s.host] = s.state;
    const acting = [...mesh.authorities];
    for (const t of mesh.takeovers) if (t.from <= now) acting[t.authority] = t.host;
    map.faults = mesh.linkStates.filter((s) => s.from <= now && now < s.until);
    /** @param {string} state */
    const count = (state) => map.faults.reduce((sum, s) => sum + (s.state === state ? s.links.length : 0), 0);
    part("links").textContent = `Links cut or being reset (red, dashed): ${count("cut")}. Links slowed (amber): ${count("slow")}. An impaired host runs, with a fault of its links, disk or clock.`;
    map.paint(states, acting);
    part("now").textContent = `${now.toFixed(1)} s`;
  }
  slider.addEventListener("input", paint);
  paint();
}

showReportMap();
