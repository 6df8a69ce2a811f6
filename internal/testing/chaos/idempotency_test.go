package chaos

import (
	"bufio"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
)

const (
	// applicationAddressVariable makes the test binary run runApplication.
	applicationAddressVariable = "CHAOS_TEST_APPLICATION_ADDRESS"
	applicationRequestCount    = 40
)

// runApplication keeps no state, so it repeats every request. It prints a line before each commit.
func runApplication(address string) error {
	ctx, cancel := context.WithTimeout(context.Background(), recoveryTimeout)
	defer cancel()
	client, err := qgraph.Connect(ctx, qgraph.Config{Addresses: []string{address}})
	for request := 0; err == nil && request < applicationRequestCount; request++ {
		err = client.Update(ctx, func(tx *qgraph.Tx) error {
			defer fmt.Println(request)
			return incrementAll(tx, "total", "request/"+strconv.Itoa(request))
		}, qgraph.WithIdempotencyKey(strconv.Itoa(request)))
	}
	return err
}

// The application is killed around the time of its first new commit, until it completes.
func TestApplicationThatCrashesAndRepeatsRequestsCommitsEachOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 5, 1)
	random := rand.New(rand.NewPCG(1, 0))
	crashCount := 0
	for isComplete := false; !isComplete; {
		application := exec.CommandContext(t.Context(), os.Args[0])
		application.Env = append(os.Environ(), applicationAddressVariable+"="+drawElement(random, f.local.GetAddresses()))
		application.Stderr = t.Output()
		output, err := application.StdoutPipe()
		f.check(err)
		f.check(application.Start())
		if isComplete = !bufio.NewScanner(output).Scan(); isComplete {
			f.check(application.Wait())
			break
		}
		time.Sleep(time.Duration(random.IntN(3000)) * time.Microsecond)
		f.check(application.Process.Kill())
		_ = application.Wait() // reports the signal
		crashCount++
	}
	expected := map[string]string{"total": strconv.Itoa(applicationRequestCount)}
	for request := range applicationRequestCount {
		expected["request/"+strconv.Itoa(request)] = "1"
	}
	for key, value := range expected {
		var object qgraph.Object
		f.check(f.clients[0].View(f.newTimeoutContext(), func(tx *qgraph.Tx) (err error) {
			object, err = tx.Get(key)
			return err
		}))
		if string(object.Value) != value {
			t.Errorf("after %d crashes, %s is %s, expected %s", crashCount, key, object.Value, value)
		}
	}
	t.Logf("%d requests, %d crashes", applicationRequestCount, crashCount)
}
