package server

import "golang.org/x/sys/unix"

func getThreadID() int { return unix.Gettid() }
