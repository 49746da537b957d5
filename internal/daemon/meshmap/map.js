/** @typedef {{hosts: string[], links: [number, number][]}} MeshGraph */
/** @typedef {{colour: string, corners: number, size: number}} MeshMark */

/** @typedef {{a: number, b: number, state: string}} MeshLink */

/** A map that can be dragged, zoomed and searched. It draws only when something has changed. */
class MeshMap {
  /**
   * How each state is drawn, from the bottom layer to the top. States differ in shape as well as
   * in colour; 0 corners is a circle.
   * @type {Record<string, MeshMark>}
   */
  static marks = {
    ok: { colour: "#6f8ba4", corners: 0, size: 1 },
    "cut off": { colour: "#c9ced4", corners: 0, size: 1.3 },
    down: { colour: "#2b2f36", corners: 0, size: 1.4 },
    "agents silent": { colour: "#cc79a7", corners: 5, size: 1.5 },
    "cannot vote": { colour: "#d55e00", corners: 8, size: 1.6 },
    suspect: { colour: "#e69f00", corners: 3, size: 2 },
    compromised: { colour: "#8a5a2b", corners: 5, size: 1.8 },
    twin: { colour: "#009e73", corners: 6, size: 1.8 },
    confined: { colour: "#9b3fbf", corners: 4, size: 2.1 },
    removed: { colour: "#d62f2f", corners: 4, size: 2.1 },
  };

  /**
   * How each state of a link is drawn.
   * @type {Record<string, {colour: string, dashes: number[]}>}
   */
  static linkMarks = {
    slow: { colour: "#e69f00", dashes: [] },
    down: { colour: "#d62f2f", dashes: [5, 4] },
  };

  /**
   * @param {HTMLElement} element the map fills it, so it needs a height
   * @param {MeshGraph} graph
   * @param {(host: number) => void} onSelect gets a host's index, or -1 for none
   */
  constructor(element, graph, onSelect = () => {}) {
    this.graph = graph;
    this.onSelect = onSelect;
    this.place = layOutMesh(graph.hosts.length, graph.links);
    /** @type {string[]} */
    this.states = [];
    /** @type {Set<number>} */
    this.authorities = new Set();
    /** @type {Set<number>} */
    this.related = new Set();
    /** @type {MeshLink[]} */
    this.troubledLinks = [];
    this.selected = this.hovered = -1;
    this.scale = this.fitScale = this.stretch = 1;
    this.left = this.top = 0;
    this.frame = 0;

    this.canvas = document.createElement("canvas");
    this.canvas.role = "img";
    this.canvas.ariaLabel = `Map of ${graph.hosts.length} hosts and ${graph.links.length} links`;
    this.legend = document.createElement("ul");
    element.classList.add("meshmap");
    element.replaceChildren(this.canvas, this.makeTools(), this.legend);
    this.listen();
    new ResizeObserver(() => (this.scale > this.fitScale ? this.resize() : this.fit())).observe(this.canvas);
    this.paint(graph.hosts.map(() => "ok"));
  }

  /**
   * @param {string[]} states a key of MeshMap.marks for each host
   * @param {number[]} authorities the hosts that act for an authority
   * @param {MeshLink[]} links those that are in one of the states of MeshMap.linkMarks
   */
  paint(states, authorities = [], links = []) {
    this.states = states;
    this.troubledLinks = links;
    this.authorities = new Set(authorities);
    const items = Object.entries(MeshMap.marks).flatMap(([state, mark]) => {
      const count = states.filter((s) => s === state).length;
      return count ? [MeshMap.legendItem(`${state} ${count}`, (pen) => MeshMap.mark(pen, state, mark, 8, 8, mark.corners ? 7 : 5))] : [];
    });
    for (const state of Object.keys(MeshMap.linkMarks)) {
      const count = links.filter((link) => link.state === state).length;
      if (count) items.push(MeshMap.legendItem(`link ${state} ${count}`, (pen) => MeshMap.troubledLink(pen, state, [1, 8], [15, 8])));
    }
    if (authorities.length) items.push(MeshMap.legendItem("acts for an authority", (pen) => MeshMap.ring(pen, 8, 8, 6, "#0b5cad")));
    this.legend.replaceChildren(...items);
    this.redraw();
  }

  /**
   * Marks a host without calling onSelect, and shades the hosts related to it.
   * @param {number} host @param {number[]} related
   */
  select(host, related = []) {
    this.selected = host;
    this.related = new Set(related);
    this.redraw();
  }

  /** Where a host is on the canvas, in CSS pixels. @param {number} host @returns {[number, number]} */
  position(host) {
    return [this.left + this.place.x[host] * this.scale * this.stretch, this.top + this.place.y[host] * this.scale];
  }

  /** Shows the whole mesh. */
  fit() {
    const { x, y } = this.place, { clientWidth: width, clientHeight: height } = this.canvas;
    const [x0, x1, y0, y1] = [Math.min(...x), Math.max(...x), Math.min(...y), Math.max(...y)];
    this.scale = this.fitScale = Math.min((width - 60) / (x1 - x0 || 1), (height - 90) / (y1 - y0 || 1), 160);
    // A round mesh is widened a little to use a wide screen.
    this.stretch = Math.min((width - 60) / (x1 - x0 || 1) / this.scale, 1.5);
    this.left = (width - (x0 + x1) * this.scale * this.stretch) / 2;
    this.top = (height - (y0 + y1) * this.scale) / 2;
    this.resize();
  }

  resize() {
    this.canvas.width = this.canvas.clientWidth * devicePixelRatio;
    this.canvas.height = this.canvas.clientHeight * devicePixelRatio;
    this.draw();
  }

  /** @param {number} factor @param {number} x @param {number} y the point that stays still */
  zoom(factor, x = this.canvas.clientWidth / 2, y = this.canvas.clientHeight / 2) {
    const by = Math.min(Math.max(this.scale * factor, this.fitScale / 2), 320) / this.scale;
    this.scale *= by;
    this.left = x - (x - this.left) * by;
    this.top = y - (y - this.top) * by;
    this.redraw();
  }

  /** Returns the hosts with some text in their names, whatever its case, accents and punctuation, the closest first. @param {string} text */
  search(text) {
    /** Unicode does not take these letters apart, but people type them so. @type {Record<string, string>} */
    const typed = { ß: "ss", æ: "ae", œ: "oe", þ: "th", ł: "l", ø: "o", đ: "d", ð: "d", ħ: "h", ı: "i", ŧ: "t", ŋ: "n", ə: "e", ς: "σ" };
    /** @param {string} name */
    const fold = (name) => name.normalize("NFKD").toLowerCase().replace(/[^\p{L}\p{N}]/gu, "").replace(/./gu, (letter) => typed[letter] ?? letter);
    const wanted = fold(text), names = this.graph.hosts.map(fold);
    /** @param {number} host */
    const distance = (host) => (this.graph.hosts[host] === text.trim() ? -1 : 1000 * names[host].indexOf(wanted) + names[host].length);
    return [...names.keys()].filter((host) => wanted && names[host].includes(wanted)).sort((a, b) => distance(a) - distance(b));
  }

  makeTools() {
    const tools = document.createElement("div");
    const find = Object.assign(document.createElement("input"), { type: "search", placeholder: "Find a host", ariaLabel: "Find a host" });
    const suggestions = Object.assign(document.createElement("datalist"), { id: "meshmap-hosts" });
    find.setAttribute("list", suggestions.id);
    find.oninput = () => {
      find.setCustomValidity("");
      suggestions.replaceChildren(...this.search(find.value).slice(0, 12).map((host) => new Option(find.value, this.graph.hosts[host])));
    };
    const go = () => {
      const [host = -1] = this.search(find.value);
      find.setCustomValidity(host < 0 && find.value ? "No host has this in its name." : "");
      if (!find.reportValidity() || host < 0) return;
      this.scale = Math.max(this.scale, 50);
      this.left = this.canvas.clientWidth / 2 - this.place.x[host] * this.scale * this.stretch;
      this.top = this.canvas.clientHeight / 2 - this.place.y[host] * this.scale;
      this.choose(host);
    };
    find.onchange = go;
    find.onkeydown = (event) => void (event.key === "Enter" && go()); // The same name again is no change.
    /** @param {string} textContent @param {string} ariaLabel @param {() => void} onclick */
    const button = (textContent, ariaLabel, onclick) => Object.assign(document.createElement("button"), { textContent, ariaLabel, onclick });
    tools.append(find, suggestions, button("+", "Zoom in", () => this.zoom(1.5)), button("−", "Zoom out", () => this.zoom(1 / 1.5)), button("Fit", "Fit", () => this.fit()));
    return tools;
  }

  listen() {
    let dragged = 0;
    /** Where each finger or button that is down was last. @type {Map<number, [number, number]>} */
    const pointers = new Map();
    this.canvas.onpointerdown = (event) => {
      dragged = pointers.size ? Infinity : 0;
      pointers.set(event.pointerId, [event.offsetX, event.offsetY]);
      this.canvas.setPointerCapture(event.pointerId);
    };
    this.canvas.onpointerup = this.canvas.onpointercancel = (event) => pointers.delete(event.pointerId);
    this.canvas.onpointermove = (event) => {
      const was = pointers.get(event.pointerId), { offsetX: x, offsetY: y } = event;
      if (was) {
        const other = [...pointers.values()].find((at) => at !== was);
        pointers.set(event.pointerId, [x, y]);
        dragged += Math.hypot(x - was[0], y - was[1]);
        if (other) {
          this.zoom(Math.hypot(x - other[0], y - other[1]) / (Math.hypot(was[0] - other[0], was[1] - other[1]) || 1), ...other);
        } else {
          this.left += x - was[0];
          this.top += y - was[1];
        }
      }
      this.hovered = this.hostAt(event);
      this.canvas.style.cursor = this.hovered < 0 ? "grab" : "pointer";
      this.redraw();
    };
    this.canvas.onclick = (event) => dragged < 4 && this.choose(this.hostAt(event));
    this.canvas.onwheel = (event) => {
      event.preventDefault();
      this.zoom(Math.exp(-event.deltaY / 400), event.offsetX, event.offsetY);
    };
  }

  /** @param {number} host */
  choose(host) {
    this.select(host);
    this.onSelect(host);
  }

  /** @param {MouseEvent} event */
  hostAt(event) {
    let found = -1, nearest = 14;
    this.graph.hosts.forEach((_, host) => {
      const [x, y] = this.position(host);
      const distance = Math.hypot(x - event.offsetX, y - event.offsetY);
      if (distance < nearest) [found, nearest] = [host, distance];
    });
    return found;
  }

  redraw() {
    this.frame ||= requestAnimationFrame(() => this.draw());
  }

  draw() {
    this.frame = 0;
    const pen = /** @type {CanvasRenderingContext2D} */ (this.canvas.getContext("2d"));
    const radius = Math.min(Math.max(this.scale * 0.12, 1.5), 8);
    pen.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
    pen.clearRect(0, 0, this.canvas.clientWidth, this.canvas.clientHeight);
    for (const host of this.related) MeshMap.mark(pen, "", { colour: "#ffe08a", corners: 0, size: 1 }, ...this.position(host), MeshMap.markSize(this.states[host], radius) + 5);
    this.drawLinks(pen, "#c3ccd6", 1, (a, b) => this.states[a] !== "removed" && this.states[b] !== "removed");
    this.drawLinks(pen, "#f3c9c9", 1, (a, b) => this.states[a] === "removed" || this.states[b] === "removed");
    this.drawLinks(pen, "#1c2733", 2, (a, b) => a === this.selected || b === this.selected);
    for (const { a, b, state } of this.troubledLinks) MeshMap.troubledLink(pen, state, this.position(a), this.position(b));
    for (const [state, mark] of Object.entries(MeshMap.marks)) {
      const size = MeshMap.markSize(state, radius);
      this.states.forEach((s, host) => s === state && MeshMap.mark(pen, state, mark, ...this.position(host), size));
    }
    for (const host of this.authorities) MeshMap.ring(pen, ...this.position(host), MeshMap.markSize(this.states[host], radius) + 3.5, "#0b5cad");
    if (this.selected >= 0) MeshMap.ring(pen, ...this.position(this.selected), radius + 8, "#1c2733");
    this.drawNames(pen, radius);
  }

  /**
   * @param {CanvasRenderingContext2D} pen @param {string} colour @param {number} width
   * @param {(a: number, b: number) => boolean} wanted
   */
  drawLinks(pen, colour, width, wanted) {
    pen.strokeStyle = colour;
    pen.lineWidth = width;
    for (const [a, b] of this.graph.links) {
      if (!wanted(a, b)) continue;
      pen.beginPath();
      pen.moveTo(...this.position(a));
      pen.lineTo(...this.position(b));
      pen.stroke();
    }
  }

  /**
   * Names the hosts that matter most first. A name goes on whichever side it covers no other name and no troubled host, or is left out.
   * @param {CanvasRenderingContext2D} pen @param {number} radius
   */
  drawNames(pen, radius) {
    const all = [...this.graph.hosts.keys()], HEIGHT = 13, { clientWidth, clientHeight } = this.canvas;
    const troubled = all.filter((host) => this.states[host] !== "ok" && this.states[host] !== "cut off");
    const order = new Set([this.hovered, this.selected, ...troubled, ...(this.scale > 45 ? all : [])]);
    order.delete(-1);
    const taken = troubled.map((host) => {
      const [x, y] = this.position(host), size = MeshMap.markSize(this.states[host], radius);
      return { x: x - size, y: y - size, width: 2 * size, height: 2 * size };
    });
    Object.assign(pen, { font: "12px system-ui, sans-serif", textBaseline: "top", fillStyle: "#1c2733", strokeStyle: "#fff", lineWidth: 3, lineJoin: "round" });
    /** Where the names were drawn. @type {typeof taken} */
    this.labels = [];
    for (const host of order) {
      const name = this.graph.hosts[host], [cx, cy] = this.position(host), gap = MeshMap.markSize(this.states[host], radius) + 5;
      if (cx < 0 || cy < 0 || cx > clientWidth || cy > clientHeight) continue;
      const { width } = pen.measureText(name);
      const label = [[cx + gap, cy - HEIGHT / 2], [cx - gap - width, cy - HEIGHT / 2], [cx - width / 2, cy - gap - HEIGHT], [cx - width / 2, cy + gap]]
        .map(([x, y]) => ({ x, y, width, height: HEIGHT }))
        .find(({ x, y }) => x >= 0 && x + width <= clientWidth && !taken.some((t) => y < t.y + t.height && t.y < y + HEIGHT && x < t.x + t.width + 3 && t.x < x + width + 3));
      if (!label) continue;
      taken.push(label);
      this.labels.push(label);
      pen.strokeText(name, label.x, label.y);
      pen.fillText(name, label.x, label.y);
    }
  }

  /** @param {string} state @param {number} radius that of a host that is ok */
  static markSize(state, radius) {
    return state === "ok" ? radius : Math.min(Math.max(radius, 3.2) * (MeshMap.marks[state]?.size ?? 1), 12);
  }

  /** @param {CanvasRenderingContext2D} pen @param {string} state @param {[number, number]} from @param {[number, number]} to */
  static troubledLink(pen, state, from, to) {
    const { colour, dashes } = MeshMap.linkMarks[state];
    pen.save();
    Object.assign(pen, { strokeStyle: colour, lineWidth: 2.5 }).setLineDash(dashes);
    pen.beginPath();
    pen.moveTo(...from);
    pen.lineTo(...to);
    pen.stroke();
    pen.restore();
  }

  /**
   * @param {CanvasRenderingContext2D} pen @param {string} state @param {MeshMark} mark
   * @param {number} x @param {number} y @param {number} radius
   */
  static mark(pen, state, { colour, corners }, x, y, radius) {
    const turn = state === "removed" ? Math.PI / 4 : 0; // a square, where confined is a diamond
    pen.beginPath();
    if (!corners) pen.arc(x, y, radius, 0, 2 * Math.PI);
    for (let corner = 0; corner < corners; corner++) {
      const angle = turn + (2 * Math.PI * corner) / corners;
      pen.lineTo(x + radius * Math.sin(angle), y - radius * Math.cos(angle));
    }
    pen.fillStyle = colour;
    pen.fill();
  }

  /** @param {CanvasRenderingContext2D} pen @param {number} x @param {number} y @param {number} radius @param {string} colour */
  static ring(pen, x, y, radius, colour) {
    pen.beginPath();
    pen.arc(x, y, radius, 0, 2 * Math.PI);
    pen.strokeStyle = colour;
    pen.lineWidth = 1.8;
    pen.stroke();
  }

  /** @param {string} text @param {(pen: CanvasRenderingContext2D) => void} drawSample */
  static legendItem(text, drawSample) {
    const sample = Object.assign(document.createElement("canvas"), { width: 32, height: 32 });
    const pen = /** @type {CanvasRenderingContext2D} */ (sample.getContext("2d"));
    pen.scale(2, 2);
    drawSample(pen);
    const item = document.createElement("li");
    item.append(sample, text);
    return item;
  }
}
