package gateway

import (
	"compress/gzip"
	"context"
	"io"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
)

// limitDecompression charges a compressed request at its full size: first its bytes while they are
// inflated, and then the decoded message for the rest of the call.
func (a *admission) limitDecompression() connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithCompression("gzip",
			func() connect.Decompressor { return &chargedDecompressor{charge: a.newCharge()} },
			func() connect.Compressor { return gzip.NewWriter(io.Discard) }),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(chargeDecodedRequest)))
}

type chargedDecompressor struct {
	gzip.Reader
	charge *charge
}

func (d *chargedDecompressor) Read(buffer []byte) (int, error) {
	byteCount, err := d.Reader.Read(buffer)
	if overload := d.charge.addRequestBytes(byteCount); overload != nil {
		return byteCount, convertError(overload)
	}
	return byteCount, err
}

func (d *chargedDecompressor) Close() error {
	d.charge.releaseBytes()
	return d.Reader.Close()
}

func chargeDecodedRequest(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		share := ctx.Value(chargeKey{}).(*charge)
		inflatedBytes := max(proto.Size(request.Any().(proto.Message))-share.requestBytes, 0)
		if err := share.addRequestBytes(inflatedBytes); err != nil {
			return nil, convertError(err)
		}
		return next(ctx, request)
	}
}
