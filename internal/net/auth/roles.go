package auth

import (
	"fmt"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// maxReportedGroupCount keeps the refusal of a user with many groups short.
const maxReportedGroupCount = 20

// SetRoleSource names the cluster's roles, which give rights to the groups of the identity provider. Until it is called,
// the provider's users get ErrProviderUnavailable.
func (a *Authenticator) SetRoleSource(listRoles func() []*wire.Role) { a.listRoles.Store(&listRoles) }

// NeedsRoles reports whether there is an identity provider, and SetRoleSource has not been called.
func (a *Authenticator) NeedsRoles() bool { return a.provider != nil && a.listRoles.Load() == nil }

// findRights returns the union of the roles that have one of groups.
func (a *Authenticator) findRights(groups []string) (rights Rights) {
	listRoles := a.listRoles.Load()
	if listRoles == nil {
		return rights
	}
	for _, role := range (*listRoles)() {
		if slices.ContainsFunc(role.Groups, func(group string) bool { return slices.Contains(groups, group) }) {
			rights.Read, rights.Write = append(rights.Read, role.Read...), append(rights.Write, role.Write...)
			rights.Call = append(rights.Call, role.Call...)
			rights.Monitor, rights.Admin = rights.Monitor || role.Monitor, rights.Admin || role.Admin
		}
	}
	return rights
}

// applyRoles returns a copy of a user of the identity provider, with the rights that its groups have now.
func (a *Authenticator) applyRoles(user Principal) (*Principal, error) {
	if a.NeedsRoles() {
		return nil, fmt.Errorf("%w, or the cluster's roles", ErrProviderUnavailable)
	}
	if user.Rights = a.findRights(user.Groups); user.Equal(Rights{}) {
		return nil, fmt.Errorf("no role has a group of %q, whose groups are %q; see `qgraph role`",
			user.Name, user.Groups[:min(len(user.Groups), maxReportedGroupCount)])
	}
	return &user, nil
}
