import { execFile } from "node:child_process";
import { after, before, test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { TestCluster } from "./cluster.js";

let cluster: TestCluster;

before(async () => {
  cluster = await TestCluster.start("dev", "--servers", "1", "--fault-tolerance", "0");
});

after(() => cluster.stop());

for (const [build, flags] of Object.entries({ "Node.js": [], browser: ["--conditions=browser", "--experimental-websocket"] })) {
  test(`the ${build} build passes nest_cases.ts`, async () => {
    const programPath = fileURLToPath(new URL("nest_cases.ts", import.meta.url));
    await promisify(execFile)("node", [...flags, "--import=tsx", programPath, ...cluster.listUrls()]);
  });
}
