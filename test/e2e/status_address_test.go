package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/client/status"
)

// checkRunningServers returns nil if the JSON report has an answer from exactly the first servers, at their addresses.
func checkRunningServers(encoded io.Reader, running serverProcesses) error {
	var report status.Report
	if err := json.NewDecoder(encoded).Decode(&report); err != nil {
		return err
	}
	if report.Shards.Total == 0 || report.Shards.Unavailable != report.Shards.Total {
		return fmt.Errorf("%d of %d shards are unavailable, expected all", report.Shards.Unavailable, report.Shards.Total)
	}
	for index, server := range report.Servers {
		isRunning := index < len(running)
		if isRunning == (server.State == status.ServerUnreachable) || isRunning && server.Address != running[index].address {
			return fmt.Errorf("%s is %s at %s, and the running servers are at %v", server.ID, server.State, server.Address, running.listAddresses())
		}
	}
	return nil
}

func TestStatusReachesServersAtAddressesThatTheLayoutLacks(t *testing.T) {
	addresses := reserveAddresses(t, 9)
	servers, httpAddress := startClusterAt(t, addresses[:5]), addresses[8]
	servers.kill()
	survivors := servers[:3]
	for index, server := range survivors {
		server.address = addresses[5+index]
	}
	joinFlag := "--join=" + strings.Join(survivors.listAddresses(), ",")
	survivors[0].start(t, joinFlag, "--http-listen", httpAddress)
	survivors[1:].start(t, joinFlag)
	waitUntil(t, func() error {
		stdout, _, commandErr := runCommand(t, "status", "--json", survivors[:1].formatAddressFlag())
		if err := checkRunningServers(strings.NewReader(stdout), survivors); err != nil {
			return errors.Join(err, commandErr)
		}
		return nil
	})
	waitUntil(t, func() error {
		request, err := http.NewRequestWithContext(newStepContext(t), http.MethodGet, "http://"+httpAddress+"/v1/status", nil)
		requireNoError(t, err)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		return errors.Join(checkRunningServers(response.Body, survivors), response.Body.Close())
	})
}
