package txn

import (
	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/jsonedit"
)

// Sentinels lists the errors that keep their identity when a deployed function returns them.
var Sentinels = []funcabi.Sentinel{
	{Code: funcabi.CodeNotFound, Err: ErrNotFound},
	{Code: funcabi.CodeBound, Err: ErrBound},
	{Code: funcabi.CodeUniqueViolation, Err: ErrUniqueViolation},
	{Code: funcabi.CodeUnavailable, Err: ErrUnavailable},
	{Code: funcabi.CodeOverloaded, Err: ErrOverloaded},
	{Code: funcabi.CodeTooLarge, Err: ErrTooLarge},
	{Code: funcabi.CodeInvalid, Err: ErrInvalid},
	{Code: funcabi.CodePermissionDenied, Err: ErrPermissionDenied},
	{Code: funcabi.CodeReadOnly, Err: ErrReadOnly},
	{Code: funcabi.CodePatchFailed, Err: jsonedit.ErrPatchFailed},
}

// ReadMeter bounds the memory that a transaction's reads take. An error of its methods fails the read.
type ReadMeter interface {
	// ChargeResponse counts data that the run keeps until its end.
	ChargeResponse(byteCount int) error
	// ChargeCopy counts an Object that a read returns.
	ChargeCopy(byteCount int) error
}

// SetReadMeter makes meter, which may be nil, count the following reads of t. With a meter, they return objects
// whose Value is the encoded wire.Content. That is not a copy, and is valid until the run ends.
func SetReadMeter(t *Tx, meter ReadMeter) { t.guard.readMeter = meter }

func (t *Tx) buildObject(e *entry) (object Object, err error) {
	if t.guard.readMeter == nil {
		return e.buildObject()
	}
	switch object.Key = e.key; {
	case e.change.kind == changePut:
		object.Exists, object.Value = true, e.change.content
	case e.change.kind == changeDelete || e.body.absent || !e.hasBody():
	case e.change.kind == changeEdit:
		object.Exists, object.Value = true, wire.EditContent(e.body.content, e.change.edits)
	default:
		object.Exists, object.Value, object.version, object.clock = true, e.body.content, e.body.version, e.body.clock
	}
	return object, t.guard.readMeter.ChargeCopy(len(object.Value))
}

// listRefs returns the references of a result of buildObject.
func (t *Tx) listRefs(object *Object) []Ref {
	if t.guard.readMeter == nil {
		return object.Refs
	}
	decoded, _ := decodeObject(object.Key, object.Value, nil, 0) // servers store no malformed content
	return decoded.Refs
}

func (t *Tx) chargeResponse(response *wire.Response) error {
	if t.guard.readMeter == nil {
		return nil
	}
	return t.guard.readMeter.ChargeResponse(response.SizeVT())
}

// ReadInto is Tx.GetMany for a caller that has the memory for the objects, which is parallel to keys.
func ReadInto(t *Tx, objects []Object, keys []string) error { return t.readInto(objects, keys) }

// GetCaller returns Options.Caller, or "" once the transaction has ended.
func GetCaller(t *Tx) string {
	if t.transaction == nil {
		return ""
	}
	return t.options.Caller
}

// GetEncodedClock returns Object.Clock without decoding it.
func GetEncodedClock(object *Object) []byte { return object.clock }

// BeginNest is Tx.Nest for a caller that cannot pass a function. Unless it fails, end must be called once.
func BeginNest(t *Tx) (end func(succeeded bool) error, err error) {
	start, err := t.beginNest()
	return func(succeeded bool) error { return t.endNest(start, succeeded) }, err
}
