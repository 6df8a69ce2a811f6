package gateway

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"unicode/utf8"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
)

// finalEventID marks a failure that the same URL would get again. An EventSource sends it back when it reconnects,
// and stops at status 204.
const finalEventID = "final"

// serveWatchEvents answers a GET with server-sent events, for a browser's EventSource. That hides the body of an
// error status from the page, so every failure is an event.
func (g *Gateway) serveWatchEvents(writer http.ResponseWriter, request *http.Request) {
	if request.Header.Get("Last-Event-ID") == finalEventID {
		writer.WriteHeader(http.StatusNoContent)
		return
	}
	encoded, err := convertQueryToJSON(request.URL.RawQuery)
	write, stop := startHTTPStream(writer, "text/event-stream", ":\n\n")
	defer stop()
	failure := connect.NewError(connect.CodeInvalidArgument, err)
	if err == nil {
		failure = g.streamJSON(request.Context(), request, encoded, func(line []byte) error {
			return write(fmt.Appendf(nil, "data: %s\n", line))
		})
	}
	header := "event: failure\n"
	if code := failure.Code(); code != connect.CodeUnavailable && code != connect.CodeResourceExhausted {
		header += "id: " + finalEventID + "\n"
	}
	_ = write(fmt.Appendf(nil, "%sdata: %s\n", header, encodeFailure(failure))) // fails only if the caller has gone
}

// convertQueryToJSON returns the WatchRequest whose fields are the parameters of a query. A list repeats its
// parameter, and a message is given as JSON.
func convertQueryToJSON(rawQuery string) ([]byte, error) {
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return nil, err
	}
	members := map[string]any{}
	for name, texts := range query {
		field := new(qgraphv1.WatchRequest).ProtoReflect().Descriptor().Fields().ByJSONName(name)
		if field == nil {
			return nil, fmt.Errorf("the parameter %q is not a field of WatchRequest", name)
		}
		if !field.IsList() && len(texts) > 1 {
			return nil, fmt.Errorf("the parameter %q has %d values, expected one", name, len(texts))
		}
		values := make([]any, len(texts))
		for index, text := range texts {
			if values[index] = text; field.Kind() == protoreflect.MessageKind || field.Kind() == protoreflect.BoolKind {
				values[index] = json.RawMessage(text)
			} else if !utf8.ValidString(text) { // json.Marshal would replace the bytes
				return nil, fmt.Errorf("the parameter %q is %q, which is not UTF-8", name, text)
			}
		}
		if members[name] = values; !field.IsList() {
			members[name] = values[0]
		}
	}
	return json.Marshal(members)
}
