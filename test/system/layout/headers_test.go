package layout

import (
	"go/ast"
	"go/parser"
	"go/token"
	"testing"

	"github.com/stretchr/testify/require"
)

// A header may declare what its statement examines, as in "if err := f(); err != nil".
// Any other statement there has an effect that outlasts the branch, where a reader does not look for one.
func TestHeadersOfIfAndSwitchOnlyDeclare(t *testing.T) {
	for _, f := range sources(t) {
		positions := token.NewFileSet()
		parsed, err := parser.ParseFile(positions, f.path, f.text, parser.SkipObjectResolution)
		require.NoError(t, err)
		for node := range ast.Preorder(parsed) {
			first := headerStatement(node)
			if first != nil && !declares(first) {
				t.Errorf("%s: give this statement its own line", positions.Position(first.Pos()))
			}
		}
	}
}

func headerStatement(node ast.Node) ast.Stmt {
	switch branch := node.(type) {
	case *ast.IfStmt:
		return branch.Init
	case *ast.SwitchStmt:
		return branch.Init
	case *ast.TypeSwitchStmt:
		return branch.Init
	}
	return nil
}

func declares(statement ast.Stmt) bool {
	assignment, ok := statement.(*ast.AssignStmt)
	return ok && assignment.Tok == token.DEFINE
}
