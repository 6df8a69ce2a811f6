package auth

import (
	"fmt"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// maxReportedGroupCount keeps the refusal of a user with many groups short.
const maxReportedGroupCount = 20

var errRolesUnavailable = fmt.Errorf("%w, or the cluster's roles", ErrProviderUnavailable)

type roleSource struct {
	listRoles func() []*wire.Role
	isCurrent func() bool
}

// SetRoleSource names the cluster's roles, which give rights to the groups of the identity provider. Until it is called,
// the provider's users get ErrProviderUnavailable. So do those without a role while isCurrent returns false.
func (a *Authenticator) SetRoleSource(listRoles func() []*wire.Role, isCurrent func() bool) {
	a.roles.Store(&roleSource{listRoles, isCurrent})
}

// NeedsRoles reports whether there is an identity provider, and the roles are unknown or may be outdated.
func (a *Authenticator) NeedsRoles() bool {
	source := a.roles.Load()
	return a.provider != nil && (source == nil || !source.isCurrent())
}

// findRights returns the union of the roles that have one of the groups of user, and those roles' ranges as written.
func (a *Authenticator) findRights(user *Principal) (rights Rights, rangeTemplates []string) {
	source := a.roles.Load()
	if source == nil {
		return rights, nil
	}
	for _, role := range source.listRoles() {
		if slices.ContainsFunc(role.Groups, func(group string) bool { return slices.Contains(user.Groups, group) }) {
			rights.Read, rights.Write = append(rights.Read, role.Read...), append(rights.Write, role.Write...)
			rights.Call, rangeTemplates = append(rights.Call, role.Call...), append(rangeTemplates, role.Ranges...)
			for _, text := range role.Ranges {
				if template, err := ParseRange(text); err != nil {
					continue // it is from a later release
				} else if applied, found := template.applyClaims(user.claims); found {
					rights.Ranges = append(rights.Ranges, applied)
				}
			}
			rights.Monitor, rights.Admin = rights.Monitor || role.Monitor, rights.Admin || role.Admin
		}
	}
	return rights, rangeTemplates
}

// applyRoles returns a copy of a user of the identity provider, with the rights that its groups have now.
func (a *Authenticator) applyRoles(user Principal) (*Principal, error) {
	needsRoles := a.NeedsRoles()
	if user.Rights, user.rangeTemplates = a.findRights(&user); user.Equal(Rights{}) {
		if needsRoles {
			return nil, errRolesUnavailable
		}
		return nil, fmt.Errorf("no role has a group of %q, whose groups are %q, or the token lacks the claims of its ranges; see "+cmdline.FormatInline("role list"),
			user.Name, user.Groups[:min(len(user.Groups), maxReportedGroupCount)])
	}
	return &user, nil
}
