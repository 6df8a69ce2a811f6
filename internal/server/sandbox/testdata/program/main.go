// Command program is a client with large dependencies that also registers functions.
package main

import (
	"context"
	"errors"
	"log"
	"net/http"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/function"
)

func init() {
	function.Register("store-proto", func(tx *qgraph.Tx, argument []byte) ([]byte, error) {
		var decoded wrapperspb.BytesValue
		err := errors.Join(qgraph.PutProto(tx, "proto", wrapperspb.Bytes(argument)), qgraph.GetProto(tx, "proto", &decoded))
		return decoded.Value, err
	})
	function.Register("fetch", func(_ *qgraph.Tx, url []byte) ([]byte, error) {
		_, err := http.Head(string(url))
		return nil, err
	})
}

func main() {
	_, err := qgraph.Connect(context.Background(), qgraph.Config{})
	log.Fatal(err)
}
