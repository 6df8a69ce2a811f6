// Command withcores runs a command under a lease of cores: withcores CORE_COUNT COMMAND [ARGUMENT...]
package main

import (
	"log"
	"os"
	"os/exec"
	"strconv"

	"github.com/dalmoor-freight/qgraph/internal/testing/corelease"
)

func main() {
	if len(os.Args) < 3 {
		log.Fatal("usage: withcores CORE_COUNT COMMAND [ARGUMENT...]")
	}
	coreCount, err := strconv.Atoi(os.Args[1])
	if err != nil || coreCount < 1 {
		log.Fatalf("CORE_COUNT is %q, expected a positive integer", os.Args[1])
	}
	lease, err := corelease.Acquire(coreCount)
	if err != nil {
		log.Fatal(err)
	}
	command := exec.Command(os.Args[2], os.Args[3:]...)
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	err = lease.Run(command)
	lease.Release()
	if err != nil {
		log.Fatalf("%s: %v", command, err)
	}
}
