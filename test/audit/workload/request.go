// Package workload has the audit's transactions. The same code runs in its clients and, for Call, on the servers.
package workload

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/function"
)

// FunctionName is the name of the deployed function. Its argument is a Request, and its result an Accesses, in JSON.
const FunctionName = "audit.run"

// ErrFunction is the error of a Request with Fails. From a Call, its message is the run's Accesses in JSON.
var ErrFunction = function.Errorf("on_purpose", "the transaction function failed on purpose")

// Request describes one transaction.
type Request struct {
	Prefix, Workload string
	Group, Epoch     int
	IsWrite          bool
	Moves            bool // it also sets the group of an existing object that it has accessed
	Fails            bool // it ends with ErrFunction
	// CallID distinguishes the versions of different calls.
	CallID int64
}

// Execute runs r.Request.
func (r *Run) Execute() error {
	index := slices.IndexFunc(Kinds, func(kind Kind) bool { return kind.Name == r.Workload })
	if err := Kinds[index].run(r, r.Group, r.IsWrite); err != nil {
		return err
	}
	var err error
	if r.Moves && len(r.Reads) > 0 {
		access := ChooseOne(slices.Concat(r.Reads, r.Writes))
		if access.Version != "" && !strings.Contains(access.Item, "{") && !strings.HasSuffix(access.Item, "/") && access.Location != QueueLocation {
			err = r.moveObject(access.Item)
		}
	}
	if r.Fails {
		return errors.Join(err, ErrFunction)
	}
	return err
}

// RegisterFunction registers FunctionName, whose results name revision.
func RegisterFunction(revision string) {
	function.RegisterJSON(FunctionName, func(tx *qgraph.Tx, request Request) (Accesses, error) {
		accesses := Accesses{Version: fmt.Sprint("v", request.CallID<<32|int64(rand.Uint32())), Revision: revision}
		err := NewRun(tx, request, &accesses).Execute()
		if errors.Is(err, ErrFunction) {
			accesses.Changes = nil               // a message has a size limit
			message, _ := json.Marshal(accesses) // strings and numbers always encode
			err = function.Errorf(function.GetCode(ErrFunction), "%s", message)
		}
		return accesses, err
	})
}
