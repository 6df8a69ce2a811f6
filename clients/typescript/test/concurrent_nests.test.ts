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
  const runProgram = async (fileName: string) => {
    const programPath = fileURLToPath(new URL(fileName, import.meta.url));
    await promisify(execFile)("node", [...flags, "--import=tsx", programPath, ...cluster.listUrls()]);
  };
  test(`the ${build} build loses no write of a nest or of concurrent code on the same key`, () => runProgram("nest_pairs.ts"));
  test(`the ${build} build commits exactly the successful writes of random programs with nests`, () => runProgram("nest_programs.ts"));
}
