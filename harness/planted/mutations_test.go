package planted

import (
	"cmp"
	"crypto/sha256"
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

var (
	// -mutations is off by default. It finds gaps in a package's tests: they noticed 46 of 173 mutations at first, and
	// 170 once the gaps were filled. It is off as it builds and tests a package for each mutation. Turn it on after
	// rewriting a core package. See journal/direct-tests.md.
	mutations = flag.Int("mutations", 0, "how many simple mutations to try in each of the core packages")
	skip      = flag.Int("skip", 0, "how many to pass over first, for a draw that no test was written for")
)

// mutated lists the files that TestMutations changes, by the package whose tests must notice.
var mutated = map[string]string{
	"reflector/rib": "*.go", "protocol/liveness": "*.go", "host/fib": "*.go", "host/speaker": "*.go", "control/tally": "*.go", "control/intent": "release.go",
}

// swaps has what replaces each operator or built-in function.
var swaps = map[string]string{
	"<": "<=", "<=": "<", ">": ">=", ">=": ">", "==": "!=", "!=": "==",
	"&&": "||", "||": "&&", "+": "-", "-": "+", "min": "max", "max": "min",
}

// A mutation is one small change to a file.
type mutation struct {
	Edit
	name string
	rank string // a hash of the change and its line, so that the draw does not shift when other lines change
}

// TestMutations measures the packages' own tests. It logs each mutation that they
// miss, and does not fail for those: some mutations change no behaviour.
func TestMutations(t *testing.T) {
	if *mutations == 0 {
		t.Skip("set -mutations; each takes a few seconds")
	}
	root, _ := filepath.Abs("../..")
	for pkg, pattern := range mutated {
		t.Run(pkg, func(t *testing.T) {
			t.Parallel()
			if passed, _ := testPackage(root, pkg); !passed {
				t.Fatal("the tests fail with no mutation")
			}
			var all []mutation
			files, _ := filepath.Glob(filepath.Join(root, "internal", pkg, pattern))
			for _, path := range files {
				if !strings.HasSuffix(path, "_test.go") {
					all = append(all, mutationsOf(t, root, path)...)
				}
			}
			slices.SortStableFunc(all, func(a, b mutation) int { return cmp.Compare(a.rank, b.rank) })

			var tried, killed int
			for _, m := range all[min(*skip, len(all)):min(*skip+*mutations, len(all))] {
				overlay, err := Bug{Edits: []Edit{m.Edit}}.Plant(root, t.TempDir())
				if err != nil {
					t.Fatal(err)
				}
				passed, built := testPackage(root, pkg, overlay)
				if !built {
					continue
				}
				tried++
				if passed {
					t.Log("survived:", m.name)
				} else {
					killed++
				}
			}
			t.Logf("%s: killed %d of the %d that compile; there are %d to draw from", pkg, killed, tried, len(all))
		})
	}
}

func testPackage(root, pkg string, flags ...string) (passed, built bool) {
	args := append([]string{"-C", root, "test", "-vet=off", "-failfast", "-timeout=2m"}, flags...)
	run := exec.Command("go", append(args, "./internal/"+pkg)...)
	run.Env = append(os.Environ(), "RAPID_NOFAILFILE=true", "RAPID_SHRINKTIME=1ms")
	out, err := run.CombinedOutput()
	return err == nil, !strings.Contains(string(out), "[build failed]")
}

// mutationsOf returns every way to swap an operator, drop a "!" or delete a statement of a file.
func mutationsOf(t *testing.T, root, path string) (all []mutation) {
	source, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	text, files := string(source), token.NewFileSet()
	tree, err := parser.ParseFile(files, path, source, 0)
	if err != nil {
		t.Fatal(err)
	}
	file, _ := filepath.Rel(root, path)
	add := func(pos token.Pos, length int, with string) {
		at := files.Position(pos)
		edited := text[:at.Offset] + with + text[at.Offset+length:]
		was := strings.TrimSpace(strings.Split(text, "\n")[at.Line-1])
		is := strings.TrimSpace(strings.Split(edited, "\n")[at.Line-1])
		name := fmt.Sprintf("%s:%d: %s  =>  %s", file, at.Line, was, cmp.Or(is, "(deleted)"))
		all = append(all, mutation{Edit{file, text, edited}, name, fmt.Sprintf("%x", sha256.Sum256([]byte(was+is)))})
	}
	swap := func(pos token.Pos, word string) {
		if with, ok := swaps[word]; ok {
			add(pos, len(word), with)
		}
	}
	ast.Inspect(tree, func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.BinaryExpr:
			swap(n.OpPos, n.Op.String())
		case *ast.Ident:
			swap(n.Pos(), n.Name)
		case *ast.UnaryExpr:
			if n.Op == token.NOT {
				add(n.OpPos, 1, "")
			}
		case *ast.AssignStmt:
			if n.Tok != token.DEFINE {
				add(n.Pos(), int(n.End()-n.Pos()), "")
			}
		case *ast.ExprStmt, *ast.IncDecStmt:
			add(n.Pos(), int(n.End()-n.Pos()), "")
		}
		return true
	})
	return all
}
