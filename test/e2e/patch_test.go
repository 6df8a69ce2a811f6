package e2e

import (
	"encoding/json"
	"testing"
)

func checkPatchCommand(t *testing.T, addressFlag string) {
	expectSuccess(t, "put", addressFlag, "shipment/9", `{"status":"open","kg":1.50}`, "--ref", "truck=truck/1")
	var read struct{ Version string }
	requireNoError(t, json.Unmarshal([]byte(expectSuccess(t, "get", "--with-version", addressFlag, "shipment/9")), &read))
	expectSuccess(t, "patch", addressFlag, "shipment/9", `[{"op":"replace","path":"/status","value":"late"}]`, "--if-version", read.Version)

	const removal = `[{"op":"remove","path":"/kg"}]`
	expectFailure(t, "nothing was changed", "patch", addressFlag, "shipment/9", removal, "--if-version", read.Version)
	expectFailure(t, "nothing was changed", "patch", addressFlag, "shipment/9", removal, "--if-version", "")
	expectFailure(t, `member "weight" is absent`, "patch", addressFlag, "shipment/9", `[{"op":"remove","path":"/weight"}]`)
	expectFailure(t, "no array", "patch", addressFlag, "shipment/9", `{"status":"open"}`)
	expectFailure(t, "not found", "patch", addressFlag, "shipment/10", removal)
	expectOutput(t, `{"key":"shipment/9","refs":[{"key":"truck/1","label":"truck"}],"value":"{\"status\":\"late\",\"kg\":1.50}"}`+"\n",
		"get", "--json", addressFlag, "shipment/9")
}
