package controller

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
)

// maxRoleBytes limits all roles together, because servers exchange the layout as a whole.
const maxRoleBytes = 256 << 10

// changeRole sets or deletes a role, and returns once every server that answers has saved the layout.
func (c *Controller) changeRole(ctx context.Context, expectedCount *uint64, change *wire.RoleChange) (*wire.Layout, error) {
	layout, err := c.editForOperator(ctx, expectedCount, func(layout *wire.Layout) error { return applyRoleChange(layout, change) })
	if err == nil {
		c.callAll(ctx, layout, &wire.AdminRequest{MergeLayout: layout})
	}
	return layout, err
}

func applyRoleChange(layout *wire.Layout, change *wire.RoleChange) error {
	name := change.Role.GetName()
	if err := auth.CheckName(name); err != nil {
		return err
	}
	if !layout.HasVersion(wire.Version2) {
		return fmt.Errorf("roles need cluster version %d; upgrade every server first", wire.Version2)
	}
	index, found := slices.BinarySearchFunc(layout.Roles, name, func(role *wire.Role, name string) int { return strings.Compare(role.Name, name) })
	switch {
	case change.IsDeleted && !found:
		return fmt.Errorf("the role %q does not exist", name)
	case change.IsDeleted:
		layout.Roles = slices.Delete(layout.Roles, index, index+1)
	case len(change.Role.Groups) == 0 || slices.Contains(change.Role.Groups, ""):
		return fmt.Errorf("the groups of role %q are %q, expected one or more non-empty names", name, change.Role.Groups)
	case found:
		layout.Roles[index] = change.Role
	default:
		layout.Roles = slices.Insert(layout.Roles, index, change.Role)
	}
	if size := (&wire.Layout{Roles: layout.Roles}).SizeVT(); size > maxRoleBytes {
		return fmt.Errorf("the roles would have %d bytes, over the limit of %d", size, maxRoleBytes)
	}
	return nil
}
