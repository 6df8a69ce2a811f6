package objectstore

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"gopkg.in/ini.v1"
)

const amazonEndpoint = "https://s3.amazonaws.com"

func getProfileName() string {
	return cmp.Or(os.Getenv("AWS_PROFILE"), os.Getenv("AWS_DEFAULT_PROFILE"), "default")
}

// checkNoProfileEndpoint fails if AWS's own tools may not use amazonEndpoint with the current profile.
func checkNoProfileEndpoint() error {
	const remedy = "name the archive's service in its URL, with ?endpoint=URL or ?endpoint=" + amazonEndpoint
	profile := getProfileName()
	homeDirectory, _ := os.UserHomeDir() // without one, only the variables name files
	var paths []any
	for _, file := range []struct{ variable, name string }{{"AWS_CONFIG_FILE", "config"}, {"AWS_SHARED_CREDENTIALS_FILE", "credentials"}} {
		if path := os.Getenv(file.variable); path != "" || homeDirectory != "" {
			paths = append(paths, cmp.Or(path, filepath.Join(homeDirectory, ".aws", file.name)))
		}
	}
	// The parser takes a setting that is nested under a service for one of its section.
	config, err := ini.LoadSources(ini.LoadOptions{Loose: true, InsensitiveKeys: true, SkipUnrecognizableLines: true}, []byte{}, paths...)
	if err != nil {
		return fmt.Errorf("cannot tell whether the AWS profile %q has an endpoint_url: %w; %s", profile, err, remedy)
	}
	for _, sectionName := range []string{profile, "profile " + profile, `profile "` + profile + `"`, "profile '" + profile + "'"} {
		section := config.Section(sectionName)
		services := config.Section("services " + section.Key("services").Value())
		if endpoint := cmp.Or(services.Key("endpoint_url").Value(), section.Key("endpoint_url").Value()); endpoint != "" {
			return fmt.Errorf("the AWS profile %q has the endpoint_url %q, which qgraph does not use; %s", profile, endpoint, remedy)
		}
	}
	return nil
}
