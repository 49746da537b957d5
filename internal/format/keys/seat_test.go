package keys

import (
	"go/ast"
	"go/parser"
	"go/token"
	"testing"
)

// Time cannot be measured reliably on a shared machine, so this holds the code to its rule: gnark-crypto and
// math/big take variable time, and the file with the private keys may use the first only to name a point's type.
func TestSeatKeysMeetNoArithmeticThatTakesVariableTime(t *testing.T) {
	file, err := parser.ParseFile(token.NewFileSet(), "seat.go", nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	multiplications := 0
	ast.Inspect(file, func(node ast.Node) bool {
		if use, ok := node.(*ast.SelectorExpr); ok {
			from, _ := use.X.(*ast.Ident)
			switch name := use.Sel.Name; {
			case name == "ScalarMult":
				multiplications++
			case name == "SetBytes", name == "ScalarMultiplication", from != nil && (from.Name == "big" || from.Name == "fr" || from.Name == "bls" && name != "G1Affine"):
				t.Errorf("seat.go uses %s", name)
			}
		}
		return true
	})
	if multiplications != 3 {
		t.Errorf("%d multiplications are circl's: want those of the key, its proof and a share", multiplications)
	}
}
