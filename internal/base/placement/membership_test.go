package placement

import (
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestAddServerNeverReusesAnID(t *testing.T) {
	layout := newTestLayout(t, 5, 0, 8, 2)
	addServer := func(name, address string, expectedID uint32) {
		t.Helper()
		if err := AddServer(layout, &wire.ServerInfo{Name: name, Address: address}); err != nil {
			t.Fatal(err)
		}
		if server := layout.FindServerByName(name); server.Id != expectedID || server.Address != address {
			t.Fatalf("got %v, expected ID %d and address %s", server, expectedID, address)
		}
	}
	addServer("s6", "host6:7400", 6)
	addServer("s6", "moved:7400", 6)
	RemoveServer(layout, 6)
	addServer("s6", "host6:7400", 7)
	AddForgotten(layout, 2)
	addServer("s2", "host2:7400", 8)
	for id, expected := range map[uint32]bool{1: false, 2: true, 6: true, 7: false, 9: false} {
		if layout.IsRemoved(id) != expected {
			t.Errorf("IsRemoved(%d) is not %v", id, expected)
		}
	}
	if err := AddServer(layout, &wire.ServerInfo{Name: "other", Address: "host1:7400"}); err == nil || !strings.Contains(err.Error(), "belongs to server s1") {
		t.Errorf("joining at the address of s1 gave the error %v", err)
	}
}

func TestSetDrainingRefusesToLeaveTooFewServers(t *testing.T) {
	for expected, test := range map[string]struct {
		names  []string
		health Health
	}{
		"":                           {[]string{"s1", "s2"}, Live},
		"would leave 4 live servers": {[]string{"s1", "s2", "s3"}, Live},
		"start s7 or add a server":   {[]string{"s1", "s2"}, Down},
		`no server "s9"`:             {[]string{"s9"}, Live},
	} {
		err := SetDraining(newTestLayout(t, 7, 0, 8, 2), test.names, true, Cluster{Health: map[uint32]Health{7: test.health}})
		if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected %q", err, expected)
		}
	}
}
