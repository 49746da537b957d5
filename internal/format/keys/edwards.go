package keys

import (
	"sync"

	fp "github.com/cloudflare/circl/math/fp25519"
	"github.com/oasisprotocol/curve25519-voi/curve"
)

// This file adds up multiples of public points on Ed25519's curve, in variable time. No library has a table for that.
// The formulas are those of RFC 8032, section 5.1.4, which hold for all points. See journal/ed25519-library.md.

// edwards is the point (x/z, y/z). t is xy/z.
type edwards struct{ x, y, z, t fp.Elt }

var edwardsZero = edwards{y: fp.Elt{1}, z: fp.Elt{1}}

// addend is a point as an addition needs it: y+x, y-x and 2dxy.
type addend struct{ sum, difference, product fp.Elt }

// curveD is -121665/121666.
var curveD = sync.OnceValue(func() *fp.Elt {
	d := new(fp.Elt)
	fp.Inv(d, &fp.Elt{0x42, 0xdb, 1})
	fp.Mul(d, d, &fp.Elt{0x41, 0xdb, 1})
	fp.Neg(d, d)
	return d
})

// edwardsOf takes a point that the library has decoded.
func edwardsOf(point *curve.EdwardsPoint) edwards {
	p, one := edwardsZero, &fp.Elt{1}
	p.y = fp.Elt(*new(curve.CompressedEdwardsY).SetEdwardsPoint(point))
	odd := p.y[31] >> 7
	p.y[31] &= 0x7f
	var above, below fp.Elt
	fp.Sqr(&above, &p.y)
	fp.Mul(&below, &above, curveD())
	fp.Sub(&above, &above, one)
	fp.Add(&below, &below, one)
	fp.InvSqrt(&p.x, &above, &below)
	if fp.Modp(&p.x); p.x[0]&1 != odd {
		fp.Neg(&p.x, &p.x)
	}
	fp.Mul(&p.t, &p.x, &p.y)
	return p
}

// add adds a point, or subtracts it.
func (p *edwards) add(q *addend, subtract bool) {
	sum, difference := &q.sum, &q.difference
	var e, h, more, less fp.Elt
	g, f := &more, &less
	if subtract {
		sum, difference, g, f = difference, sum, f, g
	}
	fp.AddSub(&p.y, &p.x)
	fp.Add(&more, &p.z, &p.z)
	fp.Mul(&less, &p.t, &q.product)
	fp.Mul(&h, &p.y, sum)
	fp.Mul(&e, &p.x, difference)
	fp.AddSub(&more, &less)
	fp.AddSub(&h, &e)
	p.finish(&e, f, g, &h)
}

func (p *edwards) double() {
	var e, f, g, h fp.Elt
	fp.Add(&e, &p.x, &p.y)
	fp.Sqr(&e, &e)
	fp.Sqr(&h, &p.x)
	fp.Sqr(&g, &p.y)
	fp.Sqr(&f, &p.z)
	fp.AddSub(&h, &g)
	fp.Sub(&e, &h, &e)
	fp.Add(&f, &f, &f)
	fp.Add(&f, &f, &g)
	p.finish(&e, &f, &g, &h)
}

func (p *edwards) finish(e, f, g, h *fp.Elt) {
	fp.Mul(&p.x, e, f)
	fp.Mul(&p.y, g, h)
	fp.Mul(&p.z, f, g)
	fp.Mul(&p.t, e, h)
}

// flatten divides each point's x and y by its z, with one inversion for all. It spoils t.
func flatten(points []edwards) {
	if len(points) == 0 {
		return
	}
	all := fp.Elt{1}
	for i := range points {
		points[i].t = all
		fp.Mul(&all, &all, &points[i].z)
	}
	fp.Inv(&all, &all)
	for i := len(points) - 1; i >= 0; i-- {
		p := &points[i]
		fp.Mul(&p.t, &p.t, &all)
		fp.Mul(&all, &all, &p.z)
		fp.Mul(&p.x, &p.x, &p.t)
		fp.Mul(&p.y, &p.y, &p.t)
	}
}

// encode is for a point that has been flattened.
func (p *edwards) encode() [32]byte {
	fp.Modp(&p.x)
	fp.Modp(&p.y)
	encoded := p.y
	encoded[31] |= p.x[0] << 7
	return encoded
}

func addendsOf(points []edwards) []addend {
	flatten(points)
	addends := make([]addend, len(points))
	for i := range points {
		p, a := &points[i], &addends[i]
		fp.Mul(&a.product, &p.x, &p.y)
		fp.Mul(&a.product, &a.product, curveD())
		fp.Add(&a.product, &a.product, &a.product)
		a.sum, a.difference = p.y, p.x
		fp.AddSub(&a.sum, &a.difference)
	}
	return addends
}

// A scalar is below 2²⁵³, and its signed digits may carry once more.
const scalarBits, mostDigits = 254, 64

// multiples is a table for one point. A scalar is cut into signed digits of so many bits, from 4 to 8.
// Each row serves so many digits in a row, with doublings between them, which makes the table as many times smaller.
type multiples struct {
	bits, passes int
	addends      []addend
}

func (m *multiples) digits() int { return (scalarBits + m.bits - 1) / m.bits }
func (m *multiples) width() int  { return 1 << (m.bits - 1) }

func multiplesOf(point *curve.EdwardsPoint, bits, passes int) *multiples {
	m, p := &multiples{bits: bits, passes: passes}, edwardsOf(point)
	firsts := []edwards{p}
	for len(firsts)*passes < m.digits() {
		for range bits * passes {
			p.double()
		}
		firsts = append(firsts, p)
	}
	all := make([]edwards, 0, len(firsts)*m.width())
	for _, first := range addendsOf(firsts) {
		p = edwardsZero
		for range m.width() {
			p.add(&first, false)
			all = append(all, p)
		}
	}
	m.addends = addendsOf(all)
	return m
}

// addTo adds the table's point times a reduced scalar. Unless the table has one pass, the sum must be zero so far.
func (m *multiples) addTo(sum *edwards, scalar *[32]byte) {
	var digits [mostDigits]int
	var picked [mostDigits]*addend
	var padded [34]byte
	copy(padded[:], scalar[:])
	count, carry := m.digits(), 0
	for i := range count {
		at := i * m.bits
		digit := (int(padded[at/8])|int(padded[at/8+1])<<8)>>(at%8)&(1<<m.bits-1) + carry
		carry = (digit + m.width()) >> m.bits
		digits[i] = digit - carry<<m.bits
		picked[i] = &m.addends[i/m.passes*m.width()+max(digits[i], -digits[i], 1)-1]
	}
	fetch(picked[:count])
	for pass := m.passes - 1; pass >= 0; pass-- {
		for i := pass; i < count; i += m.passes {
			if digits[i] != 0 {
				sum.add(picked[i], digits[i] < 0)
			}
		}
		for i := 0; i < m.bits && pass > 0; i++ {
			sum.double()
		}
	}
}

// fetch reads both ends of each addend, so that the waits for memory overlap.
//
//go:noinline
func fetch(addends []*addend) (nothing byte) {
	for _, a := range addends {
		nothing |= a.sum[0] | a.product[fp.Size-1]
	}
	return nothing
}
