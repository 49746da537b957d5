package draw

import (
	"fmt"
	"math/rand/v2"
)

// Topology draws a graph of about so many hosts, and returns its shape's name and its links as CSV.
func Topology(random *rand.Rand, hosts int) (shape string, table []byte) {
	d := &drawing{Rand: random}
	drawn := oneOf(d, shapes...)
	table = []byte("from,to\n")
	for _, link := range drawn.build(d, hosts).links {
		table = fmt.Appendf(table, "h%d,h%d\n", link[0]+1, link[1]+1)
	}
	return drawn.name, table
}
