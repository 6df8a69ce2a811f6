package devcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"

	"github.com/dalmoor-freight/qgraph/internal/base/atomicfile"
)

const manifestName = "cluster.json"

// Server is one element of cluster.json.
type Server struct {
	ID            string   `json:"id"`
	Address       string   `json:"address"`
	HTTPAddress   string   `json:"http_address"`
	PID           int      `json:"pid"` // of the latest process that the Cluster started
	DataDirectory string   `json:"data_dir"`
	Command       []string `json:"command"`
}

// GetLogPath returns the file that receives the server's output.
func (s Server) GetLogPath() string { return s.DataDirectory + ".log" }

type manifest struct {
	Servers []Server `json:"servers"`
}

// ReadManifest returns the servers in directory's cluster.json, or none if that file does not exist.
func ReadManifest(directory string) ([]Server, error) {
	path := filepath.Join(directory, manifestName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var content manifest
	if err := json.Unmarshal(data, &content); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return content.Servers, nil
}

// writeManifest replaces cluster.json atomically, for scripts that read it at any time.
func writeManifest(directory string, servers []Server) error {
	data, err := json.MarshalIndent(manifest{Servers: servers}, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.WriteBytes(filepath.Join(directory, manifestName), append(data, '\n'), 0o644)
}

// AdoptExisting takes the server count and the ports of the cluster in c.Directory, if there is one.
// Its layout holds those addresses, so they cannot change.
func (c *Config) AdoptExisting() (found bool, err error) {
	if c.Directory == "" {
		return false, nil
	}
	servers, err := ReadManifest(c.Directory)
	if err != nil || len(servers) == 0 {
		return false, err
	}
	address, err := netip.ParseAddrPort(servers[0].Address)
	if err != nil {
		return false, fmt.Errorf("%s in %s: %w", manifestName, c.Directory, err)
	}
	basePort := int(address.Port())
	if c.ServerCount != 0 && c.ServerCount != len(servers) || c.BasePort != 0 && c.BasePort != basePort {
		return false, fmt.Errorf("%s holds a cluster with --servers %d and --base-port %d; use those values or another directory",
			c.Directory, len(servers), basePort)
	}
	c.ServerCount, c.BasePort = len(servers), basePort
	return true, nil
}
