package main

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func newRoleCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "role",
		Short: "Give rights to the groups of an OpenID Connect provider",
		Long: "Give rights to the groups of the provider that the servers' --oidc-issuer names. A user has the rights of all\n" +
			"roles that list one of its groups. A change applies to open connections within a few seconds.",
		Example: `  qgraph role set dispatcher --group dispatch --read '' --write truck/ --write shipment/
  qgraph role set depot-staff --group depots --read-range 'shipment/: depot = claim(depot)'
  qgraph role set operator --group platform --admin`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	connection := addConnectionFlags(command)
	command.AddCommand(newRoleSetCommand(connection), newRoleListCommand(connection), &cobra.Command{
		Use: "delete NAME", Short: "Delete a role", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, names []string) error {
			return sendRoleChange(command, connection, &wire.RoleChange{Role: &wire.Role{Name: names[0]}, IsDeleted: true}, "deleted")
		},
	})
	return command
}

func newRoleSetCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{Use: "set NAME --group GROUP...", Short: "Create or replace a role", Args: cobra.ExactArgs(1)}
	groups := command.Flags().StringArray("group", nil, "`GROUP` whose members get the role, as it appears in tokens; repeat it for several")
	rights, ranges := addRightsFlags(command, true)
	command.RunE = func(command *cobra.Command, names []string) error {
		return sendRoleChange(command, connection, &wire.RoleChange{Role: &wire.Role{
			Name: names[0], Groups: *groups,
			Read: rights.Read, Ranges: *ranges, Write: rights.Write, Call: rights.Call, Monitor: rights.Monitor, Admin: rights.Admin,
		}}, "set")
	}
	return command
}

func sendRoleChange(command *cobra.Command, connection *connectionFlags, change *wire.RoleChange, verb string) error {
	if err := sendMetadataChange(command, connection, &wire.AdminRequest{ChangeRole: change}); err != nil {
		return err
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), "%s role %s\n", verb, change.Role.Name)
	return err
}

func newRoleListCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the roles", Args: cobra.NoArgs}
	isJSON := command.Flags().Bool("json", false, "print a JSON array")
	command.RunE = func(command *cobra.Command, _ []string) error {
		caller, err := connection.newCaller()
		if err != nil {
			return err
		}
		layout, err := caller.FetchLayout(command.Context(), connection.addresses...)
		if err != nil {
			return err
		}
		if *isJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(append([]*wire.Role{}, layout.Roles...))
		}
		return printRoles(command.OutOrStdout(), layout.Roles)
	}
	return command
}

func printRoles(output io.Writer, roles []*wire.Role) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "ROLE\tGROUPS\tRIGHTS") // Flush returns the error
	for _, role := range roles {
		var rights []string
		for index, values := range [][]string{role.Read, role.Write, role.Call} {
			for _, value := range values {
				rights = append(rights, fmt.Sprintf("%s %q", []string{"read", "write", "call"}[index], value))
			}
		}
		for _, text := range role.Ranges {
			rights = append(rights, "read-range "+text)
		}
		if role.Monitor {
			rights = append(rights, "monitor")
		}
		if role.Admin {
			rights = append(rights, "admin")
		}
		_, _ = fmt.Fprintf(table, "%s\t%s\t%s\n", role.Name, strings.Trim(fmt.Sprintf("%q", role.Groups), "[]"), strings.Join(rights, ", "))
	}
	return table.Flush()
}
