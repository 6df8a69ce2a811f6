package transport

import "net"

// writeWithoutBlocking writes what fits into the send buffer of a plain TCP stream, and returns its
// length. On any other stream, and after an error, that is 0. No other write may be in progress.
func writeWithoutBlocking(stream net.Conn, buffer []byte) int {
	socket, isRaw := stream.(*rawSocket)
	if !isRaw {
		return 0
	}
	transfer := &socket.write
	transfer.isNonBlocking = true
	count, _ := transfer.run(socket.raw.Write, "write", buffer)
	transfer.isNonBlocking = false
	return count
}
