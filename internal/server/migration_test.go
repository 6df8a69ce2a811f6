package server_test

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/metadata"
	"github.com/dalmoor-freight/qgraph/internal/server"
)

// Version 2 allows more revocations than the metadata holds, and only its binary can undo them.
func TestMetadataOverTheLimitKeepsARollbackPossible(t *testing.T) {
	log := new(lockedBuffer)
	servers, addresses := startServers(t, 2, server.Config{Logger: slog.New(slog.NewTextHandler(log, nil))})
	layout := &wire.Layout{
		ClusterId: 7, Version: 1, ClusterVersion: wire.Version2, LastServerId: 2, Shards: []*wire.ReplicaSet{{Servers: []uint32{1}}},
		Servers: []*wire.ServerInfo{{Id: 1, Name: "s1", Address: addresses[0]}, {Id: 2, Name: "s2", Address: addresses[1]}},
	}
	setGenerations := func(generation uint64) {
		list := &wire.Revocations{ClusterId: layout.ClusterId, Generations: map[string]uint64{}}
		for number := range metadata.MaxEntityCount + 1 {
			list.Generations[fmt.Sprint("user", number)] = generation
		}
		sendAdminRequest(t, &wire.AdminRequest{ExchangeRevocations: list}, servers[0])
	}
	sendAdminRequest(t, &wire.AdminRequest{Init: layout}, servers...)
	servers[1].stop() // holds back the upgrade
	sendAdminRequest(t, &wire.AdminRequest{MergeLayout: layout}, servers[0])
	setGenerations(1)
	servers[1].start(t)
	sendAdminRequest(t, &wire.AdminRequest{MergeLayout: layout}, servers[1])

	waitUntil(t, func() error {
		if !strings.Contains(log.String(), "over the limits") {
			return errors.New("the log does not name the limits")
		}
		return nil
	})
	for _, next := range servers {
		response, err := next.callAdmin(t, &wire.AdminRequest{GetStatus: true})
		requireSuccess(t, err)
		if version := response.Status.DirectoryVersion; version > wire.Version2 {
			t.Errorf("the data directory of %s has version %d, expected at most 2", next.config.Name, version)
		}
	}

	setGenerations(2)
	sendAdminRequest(t, &wire.AdminRequest{GetMetadataVersion: true}, servers...) // needs version 3
}
