package keys

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"strings"
	"testing"
)

// Time cannot be measured reliably on a shared machine, so this holds the code to its rule: gnark-crypto and
// math/big take variable time, and the file with the private keys may use neither.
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
			case name == "SetBytes", name == "ScalarMultiplication", from != nil && (from.Name == "big" || from.Name == "fr" || from.Name == "bls"):
				t.Errorf("seat.go uses %s", name)
			}
		}
		return true
	})
	if multiplications != 2 {
		t.Errorf("%d multiplications are circl's: want those of the key and its proof", multiplications)
	}
}

// The multiplication of a share is ours, over circl's additions. It may not branch, and may call and index only by what is listed here.
func TestShareIsMultipliedWithoutABranch(t *testing.T) {
	file, err := parser.ParseFile(token.NewFileSet(), "seat.go", nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	want := map[string]string{
		"SignShare": "sum.Add s.seat combsOf s.suite.hash s.suite.noteSigned multiply(&sum, &combs).Bytes multiply",
		"multiply":  "split new product.SetIdentity (column >= 0) product.Double [bit / 64] combs[i].pick [i] product.Add term.point",
		"pick":      "uint64 subtle.ConstantTimeByteEq byte byte [i] [at]",
		"split":     "key.MarshalBinary bits.Mul64 len uint64 [bit / 8] bits.Sub64 bits.Sub64",
	}
	for _, declaration := range file.Decls {
		if f, ok := declaration.(*ast.FuncDecl); ok && want[f.Name.Name] != "" {
			if got := strings.Join(steps(f.Body), " "); got != want[f.Name.Name] {
				t.Errorf("%s has the steps %s", f.Name, got)
			}
			delete(want, f.Name.Name)
		}
	}
	if len(want) > 0 {
		t.Errorf("seat.go lacks %v", want)
	}
}

// steps lists the calls, the variable indices and the branches in some code.
func steps(code ast.Node) (list []string) {
	for node := range ast.Preorder(code) {
		switch node := node.(type) {
		case *ast.CallExpr:
			list = append(list, types.ExprString(node.Fun))
		case *ast.IndexExpr:
			if _, fixed := node.Index.(*ast.BasicLit); !fixed {
				list = append(list, "["+types.ExprString(node.Index)+"]")
			}
		case *ast.ForStmt:
			list = append(list, "("+types.ExprString(node.Cond)+")")
		case *ast.IfStmt, *ast.SwitchStmt, *ast.BranchStmt:
			list = append(list, "BRANCH")
		case *ast.BinaryExpr:
			if node.Op == token.LAND || node.Op == token.LOR {
				list = append(list, "BRANCH")
			}
		}
	}
	return list
}
