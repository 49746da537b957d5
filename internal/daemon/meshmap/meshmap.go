// Package meshmap holds the map of a mesh that the console and the lab's report both show.
//
// A page includes Style and Script, and then:
//
//	const map = new MeshMap(element, {hosts: ["a", "b"], links: [[0, 1]]}, (host) => show(host));
//	map.paint(["ok", "removed"], [0], [{a: 0, b: 1, state: "slow"}]); // the hosts' states, the acting hosts, and troubled links
//
// The browser lays the graph out, so that no host spends its CPU on it.
package meshmap

import _ "embed"

var (
	//go:embed layout.js
	layout string
	//go:embed map.js
	view string
)

// Script defines the class MeshMap. It is safe inside a script element.
var Script = layout + view

// Style is the map's style sheet.
//
//go:embed map.css
var Style string
