"use strict";

/**
 * Places hosts so that distance on the page follows distance in hops, by gradient descent on stress.
 * Each host is pulled only by its nearest hosts and by a few far pivots, so the cost grows in step
 * with the mesh. The same graph always gets the same picture.
 * @param {number} count
 * @param {ReadonlyArray<readonly [number, number]>} links
 * @returns {{x: Float64Array, y: Float64Array}} in hops, with the long side level
 */
function layOutMesh(count, links) {
  const NEAR = 40, PIVOTS = 100, PASSES = 30;
  /** @type {number[][]} */
  const neighbours = Array.from({ length: count }, () => []);
  for (const [a, b] of links) {
    neighbours[a].push(b);
    neighbours[b].push(a);
  }
  let seed = 1;
  const random = () => (seed = (seed * 48271) % 2147483647) / 2147483647;

  /** Hops to the nearest hosts. @param {number} root @param {number} limit */
  function search(root, limit) {
    const hops = new Map([[root, 0]]);
    for (const [host, distance] of hops) {
      if (hops.size >= limit) break;
      for (const next of neighbours[host]) if (!hops.has(next)) hops.set(next, distance + 1);
    }
    return hops;
  }

  /** @type {{host: number, other: number, hops: number, weight: number}[]} */
  const pulls = [];
  const toPivot = new Float64Array(count).fill(Infinity);
  const pivots = Math.min(PIVOTS, count);
  let diameter = 1;
  for (let made = 0, pivot = 0; made < pivots; made++) {
    for (const [host, hops] of search(pivot, count)) {
      toPivot[host] = Math.min(toPivot[host], hops);
      diameter = Math.max(diameter, hops);
      // From afar, a pivot stands in for all the hosts around it.
      if (hops > 0) pulls.push({ host, other: pivot, hops, weight: Math.min(count / pivots, hops) / hops ** 2 });
    }
    pivot = toPivot.reduce((far, hops, host) => (hops > toPivot[far] ? host : far), 0);
  }
  for (let host = 0; host < count; host++) {
    for (const [other, hops] of search(host, NEAR)) if (hops > 0) pulls.push({ host, other, hops, weight: 1 / hops ** 2 });
  }
  for (let i = pulls.length - 1; i > 0; i--) {
    const j = Math.floor(random() * (i + 1));
    [pulls[i], pulls[j]] = [pulls[j], pulls[i]];
  }

  const x = Float64Array.from({ length: count }, random), y = Float64Array.from({ length: count }, random);
  for (let pass = 0; pass < PASSES; pass++) {
    const step = diameter ** 2 * (0.02 / diameter ** 2) ** (pass / (PASSES - 1));
    for (const { host, other, hops, weight } of pulls) {
      const dx = x[host] - x[other], dy = y[host] - y[other];
      const apart = Math.sqrt(dx * dx + dy * dy) || 1e-6;
      const move = (Math.min(weight * step, 0.9) * (apart - hops)) / apart;
      x[host] -= move * dx;
      y[host] -= move * dy;
    }
  }
  levelLayout(x, y);
  return { x, y };
}

/**
 * Centres the points and turns them so that they spread most from left to right, as screens do.
 * @param {Float64Array} x @param {Float64Array} y
 */
function levelLayout(x, y) {
  /** @param {Float64Array} values */
  const mean = (values) => values.reduce((sum, v) => sum + v, 0) / values.length;
  const midX = mean(x), midY = mean(y);
  const xy = mean(x.map((v, i) => (v - midX) * (y[i] - midY)));
  const angle = Math.atan2(2 * xy, mean(x.map((v) => (v - midX) ** 2)) - mean(y.map((v) => (v - midY) ** 2))) / 2;
  x.forEach((v, i) => {
    const dx = v - midX, dy = y[i] - midY;
    x[i] = dx * Math.cos(angle) + dy * Math.sin(angle);
    y[i] = dy * Math.cos(angle) - dx * Math.sin(angle);
  });
}
