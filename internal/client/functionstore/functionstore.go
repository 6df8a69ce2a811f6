// Package functionstore stores deployed functions as system objects.
//
// A function is an entity of the cluster's metadata, and names its module by a digest. A module is too large for an
// entity, so it is a manifest and chunks under that digest. One transaction changes the entities, writes a new module and
// deletes the unused ones. So no state of the store has a function without its module.
package functionstore

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Kind has an encoded wire.FunctionEntry under each function's name.
const Kind wire.MetadataKind = "function"

const (
	// MaxModuleBytes bounds a compressed module, which one transaction writes.
	MaxModuleBytes = 7 << 20
	chunkBytes     = 512 << 10
	// manifestPrefix precedes a module's digest. The value is its number of chunks, in decimal.
	manifestPrefix = keyspace.ModulePrefix + "manifest/"
)

// ErrLost reports a module whose objects are absent or damaged.
var ErrLost = errors.New("the cluster's objects do not have the module")

// Tx is the part of a *txn.Tx with system keys that this package uses.
type Tx interface {
	GetMany(keys ...string) ([]txn.Object, error)
	Scan(prefix string, options txn.ScanOptions) ([]txn.Object, error)
	Put(key string, value []byte, refs ...txn.Ref) error
	Delete(key string) error
}

// ComputeDigest returns the name of a compressed module.
func ComputeDigest(module []byte) string { return fmt.Sprintf("%x", sha256.Sum256(module)) }

// ListEntries returns the functions of metadata, removed ones included, ascending by name.
func ListEntries(metadata *wire.Metadata) (entries []*wire.FunctionEntry, _ error) {
	for name, value := range metadata.List(Kind) {
		entry := new(wire.FunctionEntry)
		if err := entry.UnmarshalVTUnsafe(value); err != nil {
			return nil, fmt.Errorf("decode the function %q: %w", name, err)
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// CollectDigests returns the set of the modules that entries use.
func CollectDigests(entries []*wire.FunctionEntry) map[string]bool {
	digests := map[string]bool{}
	for _, entry := range entries {
		if entry.ModuleDigest != "" {
			digests[entry.ModuleDigest] = true
		}
	}
	return digests
}

func formatChunkKey(digest string, index int) string {
	return fmt.Sprintf("%schunk/%s/%d", keyspace.ModulePrefix, digest, index)
}

func listChunkKeys(manifest txn.Object) (keys []string, _ error) {
	digest := strings.TrimPrefix(manifest.Key, manifestPrefix)
	count, err := strconv.ParseUint(string(manifest.Value), 10, 8)
	if err != nil {
		return nil, fmt.Errorf("%w: the manifest of %.12s is %.20q", ErrLost, digest, manifest.Value)
	}
	for index := range int(count) {
		keys = append(keys, formatChunkKey(digest, index))
	}
	return keys, nil
}

// encodeModule returns the values of the objects of module, by key.
func encodeModule(module []byte) map[string][]byte {
	digest, chunks := ComputeDigest(module), slices.Collect(slices.Chunk(module, chunkBytes))
	objects := map[string][]byte{manifestPrefix + digest: []byte(strconv.Itoa(len(chunks)))}
	for index, chunk := range chunks {
		objects[formatChunkKey(digest, index)] = chunk
	}
	return objects
}

// PutModule stores module, unless it is stored.
func PutModule(tx Tx, module []byte) error {
	manifests, err := tx.GetMany(manifestPrefix + ComputeDigest(module))
	if err != nil || len(manifests[0].Value) > 0 {
		return err
	}
	for key, value := range encodeModule(module) {
		err = errors.Join(err, tx.Put(key, value))
	}
	return err
}

// GetModule returns the module with digest.
func GetModule(tx Tx, digest string) (module []byte, _ error) {
	manifests, err := tx.GetMany(manifestPrefix + digest)
	if err != nil {
		return nil, err
	}
	keys, err := listChunkKeys(manifests[0])
	if err != nil {
		return nil, err
	}
	chunks, err := tx.GetMany(keys...)
	if err != nil {
		return nil, err
	}
	for _, chunk := range chunks {
		module = append(module, chunk.Value...)
	}
	if actual := ComputeDigest(module); actual != digest {
		return nil, fmt.Errorf("%w: the chunks of %.12s have the digest %.12s", ErrLost, digest, actual)
	}
	return module, nil
}

// DeleteModulesExcept deletes every module whose digest is not in usedDigests.
func DeleteModulesExcept(tx Tx, usedDigests map[string]bool) error {
	manifests, err := tx.Scan(manifestPrefix, txn.ScanOptions{})
	for _, manifest := range manifests {
		if !usedDigests[strings.TrimPrefix(manifest.Key, manifestPrefix)] {
			keys, listErr := listChunkKeys(manifest)
			err = errors.Join(err, listErr)
			for _, key := range append(keys, manifest.Key) {
				err = errors.Join(err, tx.Delete(key))
			}
		}
	}
	return err
}

// ConvertDeployments takes the function blocks of a backup or archive of cluster version 2, the oldest first. It returns
// the objects of their modules by key, and the entities of Kind by name.
func ConvertDeployments(deployments []*wire.FunctionDeployment, deployedAt time.Time) (moduleObjects, valueByName map[string][]byte) {
	moduleObjects, valueByName = map[string][]byte{}, map[string][]byte{}
	for _, deployment := range deployments {
		maps.Copy(moduleObjects, encodeModule(deployment.Module))
		digest := ComputeDigest(deployment.Module)
		for _, name := range deployment.Names {
			valueByName[name] = wire.Encode(&wire.FunctionEntry{
				Name: name, Version: deployment.MinVersion, ModuleDigest: digest,
				ImportPath: deployment.ImportPath, DeployedAt: deployedAt.Unix(),
			})
		}
	}
	return moduleObjects, valueByName
}
