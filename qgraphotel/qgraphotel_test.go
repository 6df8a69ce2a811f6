package qgraphotel_test

import (
	"errors"
	"slices"
	"testing"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/qgraphotel"
	"github.com/dalmoor-freight/qgraph/qgraphtest"
)

func TestSpansHaveParentTimingConflictsAndStatus(t *testing.T) {
	recorder := tracetest.NewSpanRecorder()
	provider := sdktrace.NewTracerProvider(sdktrace.WithSpanProcessor(recorder))
	config := qgraphtest.StartCluster(t)
	config.Observers = []qgraph.Observer{qgraphotel.NewObserver(provider)}
	client, err := qgraph.Connect(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()

	ctx, parent := provider.Tracer("application").Start(t.Context(), "request")
	errAssigned := errors.New("the load is assigned")
	assign := func(tx *qgraph.Tx) error { return tx.Put("load/1", nil) }
	err = client.Update(ctx, func(tx *qgraph.Tx) error {
		if _, err := tx.Get("load/1"); err == nil {
			return errAssigned
		}
		return errors.Join(client.Update(t.Context(), assign), assign(tx))
	}, qgraph.WithName("assign"))
	if !errors.Is(err, errAssigned) {
		t.Fatalf("Update returned %v, expected %v", err, errAssigned)
	}

	spans := recorder.Ended()
	if len(spans) != 2 || spans[0].Name() != "Update" || spans[1].Name() != "Update assign" {
		t.Fatalf("got the spans %v, expected the inner and the outer Update", spans)
	}
	inner, outer := spans[0], spans[1]
	if !outer.Parent().Equal(parent.SpanContext()) || inner.Parent().IsValid() {
		t.Errorf("the parents are %v and %v, expected %v and none", outer.Parent(), inner.Parent(), parent.SpanContext())
	}
	if outer.EndTime().Sub(outer.StartTime()) <= inner.EndTime().Sub(inner.StartTime()) {
		t.Error("the outer span is not longer than the inner one")
	}
	if outer.Status().Code != codes.Error || inner.Status().Code != codes.Unset {
		t.Errorf("the statuses are %v and %v, expected an error and none", outer.Status(), inner.Status())
	}
	attributes := attribute.NewSet(outer.Attributes()...)
	attempts, _ := attributes.Value("qgraph.attempts")
	if seconds, _ := attributes.Value("qgraph.timing.commit"); attempts.AsInt64() < 2 || seconds.AsFloat64() <= 0 {
		t.Errorf("the attributes are %v, expected 2 attempts and a commit time", outer.Attributes())
	}
	if events := outer.Events(); len(events) == 0 || !slices.Contains(events[0].Attributes, attribute.String("qgraph.conflict.key", "load/1")) {
		t.Errorf("the events are %v, expected a conflict on load/1", events)
	}
}
