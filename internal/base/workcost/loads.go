package workcost

import (
	"cmp"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const maxListedPrincipals = 16

// MergeLoads returns the sums of loads by principal, highest first, and omits all but the highest 16.
func MergeLoads(loads []*wire.PrincipalLoad) (sums []*wire.PrincipalLoad) {
	byPrincipal := map[string]*wire.PrincipalLoad{}
	for _, load := range loads {
		sum := byPrincipal[load.Principal]
		if sum == nil {
			sum = &wire.PrincipalLoad{Principal: load.Principal}
			byPrincipal[load.Principal], sums = sum, append(sums, sum)
		}
		sum.RequestsPerSecond += load.RequestsPerSecond
		sum.Cores += load.Cores
		sum.BackgroundCores += load.BackgroundCores
		if load.TopClientCores > sum.TopClientCores {
			sum.TopClient, sum.TopClientCores = load.TopClient, load.TopClientCores
		}
	}
	slices.SortStableFunc(sums, func(a, b *wire.PrincipalLoad) int { return cmp.Compare(b.Cores, a.Cores) })
	return sums[:min(len(sums), maxListedPrincipals)]
}
