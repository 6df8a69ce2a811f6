package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
)

func testCallRefusalsOmitUnreadableValues(t *testing.T, c *securedCluster, writer *qgraph.Client) {
	const secret = "1894111200"
	admin := c.connectAs(t, "admin", auth.Rights{Admin: true})
	requireNoError(t, admin.CreateIndex(newStepContext(t),
		qgraph.Index{Name: "due", Prefix: "invoice/", Fields: []string{"due:time"}, Where: []string{`status = "open"`}}))
	values := map[string]string{"invoice/number": secret, "invoice/text": `"` + secret + strings.Repeat(" payable", 20) + `"`, "bill/1": secret}
	for key, due := range values {
		putObject(t, writer, key, `{"due":`+due+`}`)
	}
	requireNoError(t, admin.SetSchema(newStepContext(t), "bill/",
		`{"dependentSchemas": {"status": {"properties": {"due": {"enum": [1]}}, "propertyNames": {"const": "status"}}}}`, qgraph.SchemaOptions{}))
	for _, readPrefixes := range [][]string{nil, {"other/"}, {"invoice/", "bill/"}} {
		caller := c.connectAs(t, "caller", auth.Rights{Call: []string{"*"}, Read: readPrefixes})
		for key := range values {
			for _, name := range []string{"reopen", "reopen-and-count"} {
				_, err := caller.Call(newStepContext(t), name, key, []byte(key))
				text, mayRead := fmt.Sprintf("%v %#v", err, err), len(readPrefixes) == 2
				if !errors.Is(err, qgraph.ErrInvalid) || strings.Contains(text, "due") != mayRead || strings.Contains(text, secret) {
					t.Errorf("with the read prefixes %q, %s(%s) gave %v", readPrefixes, name, key, err)
				}
			}
		}
	}
}

func testTraversalIsDeniedOnlyForItsOwnWalk(t *testing.T, c *securedCluster, writer *qgraph.Client) {
	const key = "tour/1"
	reference := qgraph.Ref{Label: "invoice", Key: "invoice/1"}
	requireNoError(t, writer.Update(newStepContext(t), func(tx *qgraph.Tx) error { return tx.Put(key, nil, reference) }))
	traverse := func(tx *qgraph.Tx) error {
		_, err := tx.Traverse(qgraph.Traversal{Roots: []string{key}, Depth: 1})
		return err
	}
	rights := auth.Rights{Write: []string{"tour/"}}
	expectDenial(t, c.connectAs(t, "viewer", rights).View(newStepContext(t), traverse), "a traversal to an unreadable key")
	requireNoError(t, c.connectAs(t, "editor", rights).Update(newStepContext(t), func(tx *qgraph.Tx) error {
		return errors.Join(tx.RemoveRef(key, reference), traverse(tx))
	}))
}
