package txn

import (
	"errors"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// followFailingWatch answers every progress report with code for a minute.
func followFailingWatch(t *testing.T, code wire.Code) (openCount, sessionServerChangeCount int) {
	engine, runtime := newScriptedEngine(t)
	errEnd := errors.New("the minute has passed")
	runtime.intercept = func(request *wire.Request) (*wire.Response, error) {
		switch {
		case runtime.now > time.Minute:
			return nil, errEnd
		case len(request.GetWatch().Keys) > 0:
			openCount++
			return nil, nil
		}
		return newFailureResponse(code), nil
	}
	watcher, err := engine.Watch(t.Context(), WatchOptions{Keys: []string{"a"}})
	if err == nil {
		_, err = watcher.Next(t.Context())
	}
	if !errors.Is(err, errEnd) {
		t.Fatal(err)
	}
	return openCount, runtime.sessionServerChangeCount
}

func TestWatcherThatKeepsLosingItsWatchBacksOff(t *testing.T) {
	if openCount, _ := followFailingWatch(t, wire.Code_CODE_NOT_FOUND); openCount < 15 || openCount > 28 {
		t.Errorf("the watch was opened %d times in a minute, expected about every 3 s", openCount)
	}
}

func TestStalledWatcherChangesItsSessionServerLessAndLessOften(t *testing.T) {
	if _, changeCount := followFailingWatch(t, wire.Code_CODE_UNAVAILABLE); changeCount < 4 || changeCount > 9 {
		t.Errorf("the session server was changed %d times in a minute, expected about every 12 s", changeCount)
	}
}

func TestLiveQueryStartsAfterTheFramesThatItsClientHasSeen(t *testing.T) {
	const commitTime = 1 << 40
	engine, runtime := newScriptedEngine(t)
	var clientTime uint64
	runtime.intercept = func(request *wire.Request) (*wire.Response, error) {
		clientTime = request.ClientTime
		return &wire.Response{}, nil
	}
	for range 2 {
		watcher, err := engine.Watch(t.Context(), WatchOptions{Keys: []string{"a"}, Counters: []string{"load"}})
		if err != nil {
			t.Fatal(err)
		}
		frame := &wire.WatchFrame{Id: watcher.id, Position: 1, Consistent: true, HighestCommitTime: commitTime}
		engine.DeliverWatchFrames(&wire.ResponseBatch{WatchFrames: []*wire.WatchFrame{frame}})
		if _, err := watcher.Next(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	if clientTime != commitTime {
		t.Errorf("the second live query has the client time %d, expected %d", clientTime, commitTime)
	}
}
