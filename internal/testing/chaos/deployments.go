package chaos

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/functionbuild"
	"github.com/dalmoor-freight/qgraph/internal/testing/invariants/steps"
)

const (
	deploymentInterval = 5 * time.Second
	deploymentTimeout  = time.Minute
	revisionDigits     = 6
)

// deployer installs successive revisions of the function that the workloads call.
type deployer struct {
	load         *load
	module       *functionbuild.Module
	lastRevision int
}

// newDeployer builds the function and deploys it.
func newDeployer(ctx context.Context, l *load) (d *deployer, err error) {
	d = &deployer{load: l}
	if d.module, err = functionbuild.BuildOwnPackage(ctx, "internal/testing/invariants/steps"); err != nil {
		return nil, err
	}
	return d, d.deployNextRevision(ctx)
}

// deployNextRevision changes the revision in the compiled module, which is quicker than another build.
func (d *deployer) deployNextRevision(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, deploymentTimeout)
	defer cancel()
	d.lastRevision++
	prefix := steps.FirstRevision[:len(steps.FirstRevision)-revisionDigits]
	r, module, revision := d.load.run, *d.module, fmt.Sprintf("%s%0*d", prefix, revisionDigits, d.lastRevision)
	module.Code = bytes.ReplaceAll(module.Code, []byte(steps.FirstRevision), []byte(revision))
	if err := module.Deploy(ctx, r.config.Caller, r.config.Client.Addresses); err != nil {
		return err
	}
	d.load.suite.SetDeployedRevision(revision)
	r.report.DeploymentCount++
	return nil
}

func (d *deployer) runUntilCancelled(ctx context.Context) {
	for sleep(ctx, deploymentInterval) {
		if err := d.deployNextRevision(ctx); err != nil && ctx.Err() == nil {
			d.load.run.logger.Print("a deployment was not confirmed: ", err) // it needs the metadata's shard
		}
	}
}
