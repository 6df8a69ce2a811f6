package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
)

// responseLimit is a txn.ReadMeter that refuses a response of more bytes.
type responseLimit int

func (responseLimit) ChargeCopy(int) error { return nil }

func (limit responseLimit) ChargeResponse(byteCount int) error {
	if byteCount > int(limit) {
		return txn.ErrTooLarge
	}
	return nil
}

// The client has all rights, as a call worker does. Each forbidden object exceeds the read limit, and no other does.
func TestErrorsOfARestrictedFunctionRevealNoForbiddenObject(t *testing.T) {
	t.Parallel()
	const limitBytes = 2 << 10
	s := startSmallCluster(t, 1)
	s.mustCommit(t, func(tx *txn.Tx) error {
		return errors.Join(
			tx.Put("own/{t}/root", nil, txn.Ref{Label: "x", Key: "staff/{t}/1"}),
			tx.Put("staff/{t}/1", fmt.Appendf(nil, `{"salary":7,"notes":%q}`, strings.Repeat("n", limitBytes))))
	})
	(&indexAdministration{simulation: s, pageSize: 4}).runToCompletion("the builds",
		&wire.IndexRequest{Create: &wire.IndexDefinition{Name: "pay", Prefix: "staff/", Fields: []string{"salary"}}})
	followReference := func(tx *txn.Tx) error {
		_, rootErr := tx.Get("own/{t}/root")
		_, err := tx.Get("staff/{t}/1")
		return errors.Join(rootErr, err)
	}
	options := txn.Options{Rights: auth.ConvertCaller(&wire.Caller{Name: "ann", WritePrefixes: []string{"own/"}})}
	s.runTask(func(c *client, running *task) {
		for range 4 { // the engine learns to request the referent
			s.checkClientError(c.engine.Run(running, txn.Options{}, followReference))
		}
		for _, test := range []struct {
			name   string
			access func(*txn.Tx) error
		}{
			{"referent", followReference},
			{"index", func(tx *txn.Tx) error { _, err := tx.Query(txn.Query{Index: "pay"}); return err }},
			{"keys", func(tx *txn.Tx) error { _, err := tx.Query(txn.Query{Prefix: "staff/"}); return err }},
			{"unknown field", func(tx *txn.Tx) error { _, err := tx.Sum(txn.Query{Index: "pay"}, "x"); return err }},
			{"traversal", func(tx *txn.Tx) error {
				_, err := tx.Traverse(txn.Traversal{Roots: []string{"own/{t}/root"}, Depth: 1})
				return err
			}},
		} {
			err := c.engine.Run(running, options, func(tx *txn.Tx) error {
				txn.SetReadMeter(tx, responseLimit(limitBytes))
				defer txn.SetReadMeter(tx, nil)
				return test.access(tx)
			})
			if !errors.Is(err, txn.ErrPermissionDenied) || errors.Is(err, txn.ErrTooLarge) {
				t.Errorf("%s: got %v, expected only ErrPermissionDenied", test.name, err)
			}
		}
	})
}
