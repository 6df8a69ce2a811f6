// Package initialization runs one of several initializers. A test selects it by editing the compiled module.
package initialization

import (
	cryptorand "crypto/rand"
	"fmt"
	"log"
	"log/slog"
	randv1 "math/rand"
	"math/rand/v2"
	"runtime"
	"strings"
	"syscall"
	"time"
	_ "time/tzdata"

	"github.com/google/uuid"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/function"
)

var selection = "selected initializer:..............................."

var retained any

var initializers = map[string]func(){
	"seed from the clock":     func() { retained = randv1.New(randv1.NewSource(time.Now().UnixNano())) },
	"counter from the clock":  func() { retained = time.Since(time.Unix(0, 0)).Milliseconds() },
	"clock as a value":        func() { retained = time.Now; retained = retained.(func() time.Time)() },
	"seed from a system call": func() { retained = syscall.Gettimeofday(new(syscall.Timeval)) },
	"seed from math/rand":     func() { retained = randv1.New(randv1.NewSource(randv1.Int63())) },
	"word from math/rand":     func() { retained = randv1.Uint64() },
	"bytes from math/rand":    func() { retained, _ = randv1.Read(make([]byte, 8)) },
	"seed from math/rand/v2":  func() { retained = rand.New(rand.NewPCG(rand.Uint64(), 0)) },
	"prefix from crypto/rand": func() { retained = cryptorand.Text() },
	"filled UUID pool":        func() { uuid.EnableRandPool(); retained = uuid.New() },
	"ordinary": func() {
		uuid.EnableRandPool()
		log.Print("initializing")
		slog.Info("initializing")
		retained, _ = time.LoadLocation("Europe/Berlin")
		runtime.GC()
		time.Sleep(time.Millisecond)
	},
}

func init() {
	initializers[strings.TrimRight(selection[strings.IndexByte(selection, ':')+1:], ".")]()
	function.Register("draw", func(*qgraph.Tx, []byte) ([]byte, error) {
		return fmt.Append(nil, uuid.New(), " ", randv1.Int63(), " ", rand.Uint64(), " ", cryptorand.Text(), " ", time.Now().UnixNano()), nil
	})
}
