package status

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/base/workcost"
)

// PrincipalLoad describes the requests of one principal in the last 3 to 6 seconds.
type PrincipalLoad struct {
	Principal         string  `json:"principal"`
	RequestsPerSecond float64 `json:"requests_per_second"`
	// Cores is an estimate from the size of the requests. BackgroundCores is its part for large and marked ones.
	Cores           float64 `json:"cores"`
	BackgroundCores float64 `json:"background_cores"`
	// TopClient is the address of the connection with the highest load. It is empty for a server's own work.
	TopClient      string  `json:"top_client"`
	TopClientCores float64 `json:"top_client_cores"`
}

func summarizeLoads(answers map[uint32]Answer) []PrincipalLoad {
	var reported []*wire.PrincipalLoad
	for _, server := range slices.Sorted(maps.Keys(answers)) {
		reported = append(reported, answers[server].Status.GetPrincipalLoads()...)
	}
	loads := []PrincipalLoad{}
	for _, sum := range workcost.MergeLoads(reported) {
		loads = append(loads, PrincipalLoad{
			sum.Principal, sum.RequestsPerSecond, sum.Cores, sum.BackgroundCores, sum.TopClient, sum.TopClientCores,
		})
	}
	return loads
}

func (l PrincipalLoad) formatText() string {
	return fmt.Sprintf("%s: about %.2f cores (%.2f in the background), %.0f requests/s; %.2f cores from %s",
		cmp.Or(l.Principal, "anonymous"), l.Cores, l.BackgroundCores, l.RequestsPerSecond, l.TopClientCores, cmp.Or(l.TopClient, "a server's own work"))
}
