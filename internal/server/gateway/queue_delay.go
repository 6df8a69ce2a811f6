package gateway

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"connectrpc.com/connect"
)

const maxQueueDelayHeader = "Qgraph-Max-Queue-Delay-Ms"

type maxQueueDelayKey struct{}

// parseMaxQueueDelay passes the value of maxQueueDelayHeader to getMaxQueueDelay.
func parseMaxQueueDelay(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if text := request.Header.Get(maxQueueDelayHeader); text != "" {
			delayMs, err := strconv.ParseUint(text, 10, 32)
			if err != nil || delayMs == 0 {
				writeError(writer, request, connect.NewError(connect.CodeInvalidArgument,
					fmt.Errorf("%s is %.40q, expected a positive 32-bit integer", maxQueueDelayHeader, text)))
				return
			}
			request = request.WithContext(context.WithValue(request.Context(), maxQueueDelayKey{}, time.Duration(delayMs)*time.Millisecond))
		}
		next.ServeHTTP(writer, request)
	})
}

// getMaxQueueDelay returns the txn.Options.MaxQueueDelay of a call.
func getMaxQueueDelay(ctx context.Context) time.Duration {
	delay, _ := ctx.Value(maxQueueDelayKey{}).(time.Duration)
	return delay
}
