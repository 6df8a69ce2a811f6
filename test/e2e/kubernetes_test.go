package e2e

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/renameio/v2"
	"go.yaml.in/yaml/v3"

	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

type probe struct {
	HTTPGet struct{ Path, Scheme string } `yaml:"httpGet"`
}

type container struct {
	Args []string
	Env  []struct {
		Name, Value string
		ValueFrom   struct {
			FieldRef struct {
				FieldPath string `yaml:"fieldPath"`
			} `yaml:"fieldRef"`
		} `yaml:"valueFrom"`
	}
	VolumeMounts []struct {
		Name        string
		MountPath   string `yaml:"mountPath"`
		SubPathExpr string `yaml:"subPathExpr"`
	} `yaml:"volumeMounts"`
	ReadinessProbe probe `yaml:"readinessProbe"`
	LivenessProbe  probe `yaml:"livenessProbe"`
}

type secretSource struct{ Items []struct{ Key string } }

type volume struct {
	Name      string
	Secret    *secretSource
	Projected struct {
		Sources []struct{ Secret *secretSource }
	}
}

type kubernetesObject struct {
	Kind string
	Data map[string]string
	Spec struct {
		Replicas int
		Template struct {
			Spec struct {
				Containers []container
				Volumes    []volume
			}
		}
	}
}

// localPods runs the containers of deploy/kubernetes as processes. It replaces only paths, addresses and the memory limit.
type localPods struct {
	objects  map[string]kubernetesObject // by kind
	issuer   auth.Issuer
	basePort int
	root     string
}

func newLocalPods(t *testing.T, maxPodCount int) *localPods {
	pods := &localPods{objects: map[string]kubernetesObject{}, issuer: auth.Issuer{Directory: t.TempDir()}, basePort: reservePorts(t, maxPodCount), root: t.TempDir()}
	decoder := yaml.NewDecoder(strings.NewReader(readDeployFile(t, "kubernetes/qgraph.yaml") + "---\n" + readDeployFile(t, "kubernetes/init.yaml")))
	for {
		var object kubernetesObject
		err := decoder.Decode(&object)
		if errors.Is(err, io.EOF) {
			break
		}
		requireNoError(t, err)
		pods.objects[object.Kind] = object
	}
	requireNoError(t, errors.Join(pods.issuer.CreateAuthority(), pods.issuer.IssueClient("operator", auth.Rights{Admin: true}, time.Hour)))
	for ordinal := range maxPodCount {
		requireNoError(t, pods.issuer.IssueServer(fmt.Sprint("qgraph-", ordinal), []string{"127.0.0.1"}, time.Hour))
	}
	return pods
}

func (p *localPods) formatAddress(ordinal, portOffset int) string {
	return fmt.Sprint("127.0.0.1:", p.basePort+2*ordinal+portOffset)
}

// localize returns text as the pod with ordinal needs it.
func (p *localPods) localize(text string, ordinal int) string {
	text = regexp.MustCompile(`qgraph-\d\.qgraph\.qgraph\.svc:7400`).ReplaceAllStringFunc(text, func(address string) string {
		return p.formatAddress(int(address[len("qgraph-")]-'0'), 0)
	})
	directory := filepath.Join(p.root, fmt.Sprint(ordinal))
	return strings.NewReplacer("/etc/qgraph/qgraph.yaml", directory+".yaml", "/etc/qgraph", directory+"-mounts/etc/qgraph", "/var/lib/qgraph", directory,
		" :7400", " "+p.formatAddress(ordinal, 0), " :7401", " "+p.formatAddress(ordinal, 1), "6GiB", "256MiB").Replace(text)
}

func (p *localPods) getContainer(kind string) container {
	return p.objects[kind].Spec.Template.Spec.Containers[0]
}

// listSecretFiles returns, for each file that the container of kind gets from a secret, its name in that secret by its path.
func (p *localPods) listSecretFiles(t *testing.T, kind string, ordinal int) map[string]string {
	secretPaths, err := filepath.Glob(filepath.Join(p.issuer.Directory, map[string]string{"StatefulSet": "server-*", "Job": "client-*"}[kind]))
	requireNoError(t, err)
	files, volumes := map[string]string{}, p.objects[kind].Spec.Template.Spec.Volumes
	for _, mount := range p.getContainer(kind).VolumeMounts {
		var secret *secretSource
		if index := slices.IndexFunc(volumes, func(v volume) bool { return v.Name == mount.Name }); index >= 0 {
			secret = volumes[index].Secret
			for _, source := range volumes[index].Projected.Sources {
				secret = cmp.Or(secret, source.Secret)
			}
		}
		switch {
		case secret == nil:
		case mount.SubPathExpr != "":
			files[mount.MountPath] = strings.ReplaceAll(mount.SubPathExpr, "$(QGRAPH_NAME)", fmt.Sprint("qgraph-", ordinal))
		case secret.Items != nil:
			for _, item := range secret.Items {
				files[filepath.Join(mount.MountPath, item.Key)] = item.Key
			}
		default:
			for _, path := range append(secretPaths, "ca.pem") {
				files[filepath.Join(mount.MountPath, filepath.Base(path))] = filepath.Base(path)
			}
		}
	}
	return files
}

func (p *localPods) newCommand(t *testing.T, kind string, ordinal int) *exec.Cmd {
	for path, name := range p.listSecretFiles(t, kind, ordinal) {
		content, err := os.ReadFile(filepath.Join(p.issuer.Directory, name))
		path = p.localize(path, ordinal)
		requireNoError(t, errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700), renameio.WriteFile(path, content, 0o600)))
	}
	command, name := exec.CommandContext(t.Context(), clustertest.BuildBinary(t)), fmt.Sprint("qgraph-", ordinal)
	for _, argument := range p.getContainer(kind).Args {
		command.Args = append(command.Args, p.localize(argument, ordinal))
	}
	command.Env = []string{"GOMAXPROCS=2"}
	for _, variable := range p.getContainer(kind).Env {
		if variable.ValueFrom.FieldRef.FieldPath == "metadata.name" {
			variable.Value = name
		}
		command.Env = append(command.Env, variable.Name+"="+p.localize(strings.ReplaceAll(variable.Value, "$(QGRAPH_NAME)", name), ordinal))
	}
	return command
}

func (p *localPods) startServer(t *testing.T, ordinal int) (stop func(os.Signal) error) {
	settings := p.localize(p.objects["ConfigMap"].Data["qgraph.yaml"], ordinal)
	requireNoError(t, os.WriteFile(p.localize("/etc/qgraph/qgraph.yaml", ordinal), []byte(settings), 0o600))
	stop = startBackground(t, p.newCommand(t, "StatefulSet", ordinal))
	p.waitForProbe(t, ordinal, p.getContainer("StatefulSet").LivenessProbe)
	return stop
}

// waitForProbe sends no credential and verifies no certificate, like a kubelet.
func (p *localPods) waitForProbe(t *testing.T, ordinal int, check probe) {
	client := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}}
	waitUntil(t, func() error {
		response, err := client.Get(check.HTTPGet.Scheme + "://" + p.formatAddress(ordinal, 1) + check.HTTPGet.Path)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
			return fmt.Errorf("%s of pod %d is %s: %s", check.HTTPGet.Path, ordinal, response.Status, body)
		}
		return nil
	})
}

func TestKubernetesContainerHasOnlyItsOwnKey(t *testing.T) {
	names := slices.Sorted(maps.Values(newLocalPods(t, 3).listSecretFiles(t, "StatefulSet", 1)))
	if expected := []string{"ca.pem", "server-qgraph-1.pem"}; !slices.Equal(names, expected) {
		t.Errorf("the container has the files %q, expected %q", names, expected)
	}
}

func TestKubernetesContainersFormRestartAndGrowACluster(t *testing.T) {
	const grownCount = 6
	pods := newLocalPods(t, grownCount)
	replicaCount, readiness := pods.objects["StatefulSet"].Spec.Replicas, pods.getContainer("StatefulSet").ReadinessProbe
	var stops []func(os.Signal) error
	for ordinal := range replicaCount {
		stops = append(stops, pods.startServer(t, ordinal))
	}
	runJob := func(expected string) error {
		job := pods.newCommand(t, "Job", 0)
		job.Args = append(job.Args, "--shards=16")
		if output, err := job.CombinedOutput(); err != nil || !strings.Contains(string(output), expected) {
			return errors.Join(err, fmt.Errorf("the Job printed %q, expected %q", output, expected))
		}
		return nil
	}
	requireNoError(t, runJob("has 5 servers"))
	for ordinal := range replicaCount { // a rolling update
		pods.waitForProbe(t, ordinal, readiness)
		requireNoError(t, stops[ordinal](syscall.SIGTERM))
		pods.startServer(t, ordinal)
		pods.waitForProbe(t, ordinal, readiness)
	}
	pods.startServer(t, replicaCount)
	pods.waitForProbe(t, replicaCount, readiness)
	requireNoError(t, runJob("has 6 servers"))
}
