package e2e

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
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
	Exec    struct{ Command []string }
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
		Name      string
		MountPath string `yaml:"mountPath"`
	} `yaml:"volumeMounts"`
	StartupProbe   probe `yaml:"startupProbe"`
	ReadinessProbe probe `yaml:"readinessProbe"`
	LivenessProbe  probe `yaml:"livenessProbe"`
}

type volumeSource struct {
	Secret    *struct{}
	ConfigMap struct{ Name string } `yaml:"configMap"`
}

type volume struct {
	Name      string
	Source    volumeSource `yaml:",inline"`
	Projected struct{ Sources []volumeSource }
}

func (v volume) listSources() []volumeSource { return append(v.Projected.Sources, v.Source) }

type kubernetesObject struct {
	Kind string
	Data map[string]string
	Spec struct {
		Replicas int
		Template struct {
			Spec struct {
				InitContainers []container `yaml:"initContainers"`
				Containers     []container
				Volumes        []volume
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

// listMountedCredentials returns, for each file of the issuer that the container of kind mounts, its name by its path.
func (p *localPods) listMountedCredentials(kind string) map[string]string {
	files := map[string]string{}
	for _, mount := range p.getContainer(kind).VolumeMounts {
		for _, volume := range p.objects[kind].Spec.Template.Spec.Volumes {
			for _, source := range volume.listSources() {
				if volume.Name == mount.Name && (source.Secret != nil || source.ConfigMap.Name == "qgraph-ca") {
					files[filepath.Join(mount.MountPath, "ca.pem")] = "ca.pem"
				}
				if volume.Name == mount.Name && source.Secret != nil {
					files[filepath.Join(mount.MountPath, "client-operator.pem")] = "client-operator.pem"
				}
			}
		}
	}
	return files
}

// installKey runs the manual's install_key, with a kubectl that executes its command locally.
func (p *localPods) installKey(t *testing.T, ordinal int) {
	manual, err := os.ReadFile("../../docs/kubernetes.md")
	requireNoError(t, errors.Join(err, os.MkdirAll(p.localize("/var/lib/qgraph", ordinal), 0o700)))
	function := p.localize(regexp.MustCompile(`(?s)install_key\(\) \{.*?\n\}`).FindString(string(manual)), ordinal)
	script := `kubectl() { while [ "$1" != -- ]; do shift; done; shift; "$@"; }; ` +
		strings.ReplaceAll(function, "certs/", p.issuer.Directory+"/") + fmt.Sprint("; install_key qgraph-", ordinal)
	if output, err := exec.CommandContext(t.Context(), "sh", "-c", script).CombinedOutput(); err != nil {
		t.Fatalf("install_key returned %v: %s", err, output)
	}
}

func (p *localPods) newCommand(t *testing.T, kind string, ordinal int) *exec.Cmd {
	for path, name := range p.listMountedCredentials(kind) {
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
	sidecarProbe := p.localize(strings.Join(p.objects["StatefulSet"].Spec.Template.Spec.InitContainers[0].StartupProbe.Exec.Command, " "), ordinal)
	if exec.CommandContext(t.Context(), "sh", "-c", sidecarProbe).Run() != nil {
		p.installKey(t, ordinal)
		requireNoError(t, exec.CommandContext(t.Context(), "sh", "-c", sidecarProbe).Run())
	}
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

// A node may read every file of each secret that the template of its pod names, whichever of them the containers mount.
func TestKubernetesNodeGetsOnlyItsServersPrivateKey(t *testing.T) {
	pods := newLocalPods(t, 3)
	for _, volume := range pods.objects["StatefulSet"].Spec.Template.Spec.Volumes {
		for _, source := range volume.listSources() {
			if source.Secret != nil {
				t.Fatalf("the volume %s has a secret, which all pods share", volume.Name)
			}
		}
	}
	pods.installKey(t, 1)
	paths, err := filepath.Glob(filepath.Join(pods.root, "*", "*"))
	if requireNoError(t, err); len(paths) != 1 {
		t.Fatalf("the volumes have the files %q, expected one key", paths)
	}
	installed, err := os.ReadFile(paths[0])
	issued, issuedErr := os.ReadFile(filepath.Join(pods.issuer.Directory, "server-qgraph-1.pem"))
	if requireNoError(t, errors.Join(err, issuedErr)); string(installed) != string(issued) {
		t.Errorf("%s differs from the credential of qgraph-1", paths[0])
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
	command := pods.newCommand(t, "StatefulSet", 0) // `kubectl exec` has the container's variables and files
	command.Args = []string{command.Path, "status", "--address", pods.formatAddress(0, 0), "--tls-ca", pods.localize("/etc/qgraph/ca.pem", 0)}
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("status in a server's container returned %v: %s", err, output)
	}
}
