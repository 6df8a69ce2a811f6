package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

func newSetGroupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "set-group KEY GROUP",
		Short:   "Move an object to the shard of a group",
		Long:    "Move an object to the shard of a group. An empty GROUP returns the object to automatic placement.",
		Example: "  qgraph set-group truck/2 depot/7",
		Args:    cobra.ExactArgs(2),
	}
	setClientAction(command, func(ctx context.Context, client *qgraph.Client, arguments []string) error {
		return client.Update(ctx, func(tx *qgraph.Tx) error { return tx.SetGroup(arguments[0], arguments[1]) })
	})
	return command
}

// objectLocation is the output of `qgraph locate`.
type objectLocation struct {
	Key            string `json:"key"`
	Exists         bool   `json:"exists"`
	Shard          uint32 `json:"shard"`
	DirectoryShard uint32 `json:"directory_shard"`
	status.ShardServers
}

func (l objectLocation) formatText() string {
	note := ""
	if !l.Exists {
		note = " (the object does not exist)"
	} else if l.Shard != l.DirectoryShard {
		note = fmt.Sprintf(" (forwarded by directory shard %d)", l.DirectoryShard)
	}
	return fmt.Sprintf("shard: %d%s\nreplicas: %s\nleader: %s\n", l.Shard, note, strings.Join(l.Replicas, ", "), cmp.Or(l.Leader, "none"))
}

func newLocateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "locate KEY",
		Short: "Print an object's shard, replica set and leader",
		Long: "Print an object's shard, replica set and leader. For an absent object, print those of its key's directory shard.\n" +
			"It needs the admin right.",
		Args: cobra.ExactArgs(1),
	}
	connection := addConnectionFlags(command)
	timeout := command.Flags().Duration("timeout", 10*time.Second, "how long to wait for the cluster")
	asJSON := command.Flags().Bool("json", false, "print the location as JSON")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		location, err := locateObject(ctx, connection, arguments[0])
		if err != nil {
			return err
		}
		if *asJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(location)
		}
		_, err = fmt.Fprint(command.OutOrStdout(), location.formatText())
		return err
	}
	return command
}

func locateObject(ctx context.Context, connection *connectionFlags, key string) (objectLocation, error) {
	caller, err := connection.newCaller()
	if err != nil {
		return objectLocation{}, err
	}
	connected, err := connection.connectSession(ctx, false)
	if err != nil {
		return objectLocation{}, err
	}
	defer connected.Close()
	var found txn.Location
	err = connected.Engine.Run(ctx, txn.Options{ReadOnly: true}, func(tx *txn.Tx) (err error) {
		found, err = tx.Locate(key)
		return err
	})
	if err != nil {
		return objectLocation{}, err
	}
	servers, err := caller.FetchShardServers(ctx, found.Shard, connection.addresses...)
	return objectLocation{key, found.Exists, found.Shard, found.DirectoryShard, servers}, err
}
