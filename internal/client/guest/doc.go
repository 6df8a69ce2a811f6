// Package guest is the part of package qgraph that runs inside a deployed module. Its Tx passes each operation to
// the host (package funcabi). It imports neither the network nor the wire format, which would make every module
// several times larger and slower to compile.
package guest
