package transport

import (
	"errors"
	"slices"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestSelectCluster(t *testing.T) {
	newAnswer := func(address string, id uint64, isPromoted bool, ancestors ...uint64) surveyAnswer {
		layout := &wire.Layout{
			ClusterId: id, AncestorClusterIds: ancestors, Restore: &wire.Restore{IsPromoted: isPromoted},
			Servers: []*wire.ServerInfo{{Address: address + "-member"}},
		}
		return surveyAnswer{address, address, layout.NewWelcome(1)}
	}
	primary, unrelated := newAnswer("primary", 1, false), newAnswer("unrelated", 2, false)
	drill, promoted := newAnswer("drill", 3, false, 1), newAnswer("promoted", 4, true, 1)
	version2Drill := surveyAnswer{welcome: &wire.Welcome{ClusterId: 5, ReplacedClusterIds: []uint64{1}, BinaryVersion: wire.Version2}}
	restoredWithoutTerm, itsPromotedStandby := newAnswer("restored", 6, true, 1, 7), newAnswer("standby", 7, true, 6, 1)
	itsPromotedStandby.welcome.Term = 3
	silent := surveyAnswer{address: "silent"}
	localDrill := surveyAnswer{"localhost:7400", "127.0.0.1:7400", drill.welcome}
	newSilent := func(address, endpoint string) surveyAnswer { return surveyAnswer{address: address, endpoint: endpoint} }
	for name, test := range map[string]struct {
		answers       []surveyAnswer
		expectedID    uint64
		expectedError error
	}{
		"primary and a silent address":     {[]surveyAnswer{primary, silent}, 1, nil},
		"primary and its copy":             {[]surveyAnswer{primary, drill, silent}, 1, nil},
		"primary and a copy of version 2":  {[]surveyAnswer{primary, version2Drill}, 1, nil},
		"only the copy":                    {[]surveyAnswer{drill}, 3, nil},
		"copy and its silent member":       {[]surveyAnswer{drill, {address: "drill-member"}}, 3, nil},
		"copy and a silent address":        {[]surveyAnswer{drill, silent}, 0, ErrUnpromotedCopy},
		"version 2 and a silent address":   {[]surveyAnswer{version2Drill, silent}, 0, ErrUnpromotedCopy},
		"promoted and a silent address":    {[]surveyAnswer{promoted, silent}, 4, nil},
		"promoted and the former primary":  {[]surveyAnswer{promoted, primary}, 4, nil},
		"no term, and a later promotion":   {[]surveyAnswer{restoredWithoutTerm, itsPromotedStandby}, 7, nil},
		"copy on IPv4 of localhost":        {[]surveyAnswer{localDrill, newSilent("localhost:7400", "[::1]:7400")}, 3, nil},
		"copy and another local port":      {[]surveyAnswer{localDrill, newSilent("localhost:7500", "[::1]:7500")}, 0, ErrUnpromotedCopy},
		"copy and another IP of its name":  {[]surveyAnswer{localDrill, newSilent("localhost:7400", "127.0.0.2:7400")}, 0, ErrUnpromotedCopy},
		"two copies":                       {[]surveyAnswer{drill, version2Drill}, 0, ErrDifferentClusters},
		"primary and an unrelated cluster": {[]surveyAnswer{primary, drill, unrelated}, 0, ErrDifferentClusters},
	} {
		for first := range test.answers {
			answers := slices.Concat(test.answers[first:], test.answers[:first])
			if answers[0].welcome == nil {
				continue
			}
			if id, err := selectCluster(answers); id != test.expectedID || !errors.Is(err, test.expectedError) {
				t.Errorf("%s, from answer %d: got %d and %v, expected %d and %v", name, first, id, err, test.expectedID, test.expectedError)
			}
		}
	}
}
