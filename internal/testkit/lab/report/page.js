/** @typedef {{host: number, state: string, from: number, until: number, why: string}} ReportHostState */
/** @typedef {{authority: number, host: number, from: number}} ReportTakeover */
/** @typedef {{links: [number, number][], state: "cut" | "slow", from: number, until: number}} ReportLinkState */

MeshMap.marks.impaired = { colour: "#e69f00", corners: 0, size: 1.4 };
MeshMap.linkMarks.cut = MeshMap.linkMarks.down;

/** Draws the report's map as the mesh was at the time on the slider. */
function showReportMap() {
  /** @param {string} id */
  const part = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
  /** @type {MeshGraph & {authorities: number[], takeovers: ReportTakeover[], states: ReportHostState[], linkStates: ReportLinkState[]}} */
  const mesh = JSON.parse(part("mesh").textContent ?? "");
  const slider = /** @type {HTMLInputElement} */ (part("time"));

  const map = new MeshMap(part("map"), mesh, (host) => {
    const story = mesh.states.filter((s) => s.host === host).map((s) => s.why);
    part("host").textContent = host < 0 ? "" : `Host ${mesh.hosts[host]}: ${story.join("; ") || "no fault or attack"}.`;
  });

  function paint() {
    const now = slider.valueAsNumber;
    const states = mesh.hosts.map(() => "ok");
    for (const s of mesh.states) if (s.from <= now && now < s.until) states[s.host] = s.state;
    const acting = [...mesh.authorities];
    for (const t of mesh.takeovers) if (t.from <= now) acting[t.authority] = t.host;
    const links = mesh.linkStates.filter((s) => s.from <= now && now < s.until).flatMap((s) => s.links.map(([a, b]) => ({ a, b, state: s.state })));
    map.paint(states, acting, links);
    part("now").textContent = `${now.toFixed(1)} s`;
  }
  slider.addEventListener("input", paint);
  paint();
}

showReportMap();
