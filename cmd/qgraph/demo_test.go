package main

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
)

func TestBoardKeepsItsPortInAReusedDirectory(t *testing.T) {
	basePort, reservation, err := devcluster.ReservePorts(2)
	if err != nil {
		t.Fatal(err)
	}
	defer reservation.Close()
	config := devcluster.Config{Directory: t.TempDir()}
	manifest := fmt.Appendf(nil, `{"servers": [{"address": "127.0.0.1:%d"}]}`, basePort)
	if err := os.WriteFile(filepath.Join(config.Directory, "cluster.json"), manifest, 0o600); err != nil {
		t.Fatal(err)
	}
	listener, err := listenForBoard(&config, false)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if port := listener.Addr().(*net.TCPAddr).Port; port != basePort+2 {
		t.Errorf("the board listens on port %d, expected %d", port, basePort+2)
	}
}
