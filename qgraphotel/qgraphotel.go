// Package qgraphotel records the transactions of a qgraph client as OpenTelemetry spans. Only programs that
// import it link OpenTelemetry.
package qgraphotel

import (
	"context"
	"strings"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/trace"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// NewObserver returns an element for qgraph.Config.Observers that records a client span for each transaction, as a
// child of the span in the transaction's context.
//
// The span's name is the operation, followed by the argument of qgraph.WithName or the name of the called function.
// Its attributes qgraph.timing.* are those of qgraph.Timing, in seconds. Each qgraph.Conflict is an event
// "qgraph.conflict", which has the object's key.
func NewObserver(provider trace.TracerProvider) qgraph.Observer {
	tracer := provider.Tracer("github.com/dalmoor-freight/qgraph/qgraphotel")
	return func(ctx context.Context, event qgraph.TransactionEvent) {
		_, span := tracer.Start(ctx, strings.TrimSpace(event.Operation+" "+event.Name),
			trace.WithSpanKind(trace.SpanKindClient), trace.WithTimestamp(event.StartedAt),
			trace.WithAttributes(attribute.String("db.system.name", "qgraph"), attribute.String("db.operation.name", event.Operation)))
		if span.IsRecording() {
			describeTransaction(span, event)
		}
		span.End(trace.WithTimestamp(event.StartedAt.Add(event.Stats.Timing.Total)))
	}
}

func describeTransaction(span trace.Span, event qgraph.TransactionEvent) {
	stats := event.Stats
	span.SetAttributes(
		attribute.Int("qgraph.attempts", stats.Attempts), attribute.Bool("qgraph.replayed", stats.Replayed),
		attribute.Int("qgraph.cache.hits", stats.CacheHits), attribute.Int("qgraph.cache.misses", stats.CacheMisses))
	for phase, duration := range txn.Timing(stats.Timing).AllPhases {
		span.SetAttributes(attribute.Float64("qgraph.timing."+phase, duration.Seconds()))
	}
	for _, conflict := range stats.Conflicts {
		span.AddEvent("qgraph.conflict", trace.WithTimestamp(event.StartedAt), trace.WithAttributes(
			attribute.String("qgraph.conflict.key", conflict.Key), attribute.String("qgraph.conflict.reason", conflict.Reason),
			attribute.String("qgraph.conflict.message", conflict.Message), attribute.Int("qgraph.conflict.count", conflict.Count)))
	}
	if event.Err != nil {
		span.SetStatus(codes.Error, event.Err.Error())
	}
}
