import assert from "node:assert/strict";
import { existsSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Cluster, execute, packageRoot, temporaryFolder } from "./cluster.js";

const read = (path: string) => readFileSync(join(packageRoot, path), "utf8").replaceAll("\r\n", "\n");
const shop = read("examples/shop.ts");

test("the manual's examples are parts of the shop", () => {
  const blocks = Array.from(read("../../docs/build/typescript.md").matchAll(/```ts\n(.*?)```/gs), ([, block = ""]) => block);
  assert.notEqual(blocks.length, 0);
  for (const part of blocks.flatMap((block) => block.split("\n\n"))) assert.ok(shop.includes(part), part);
});

test("another project installs the package, and compiles and runs the shop", async (t) => {
  const [cwd, modules] = [temporaryFolder(), join(packageRoot, "node_modules")];
  // The package's own script would build again, under the tests that run beside this one.
  const { stdout: archive } = await execute("npm", ["pack", "--ignore-scripts", "--pack-destination", cwd], { cwd: packageRoot });
  writeFileSync(join(cwd, "package.json"), JSON.stringify({ type: "module" }));
  writeFileSync(join(cwd, "shop.ts"), shop);
  await execute("npm", ["install", "--prefer-offline", "--no-audit", `./${archive.trim()}`], { cwd });
  const installed = join(cwd, "node_modules/@catena/client");
  const pages = readdirSync(installed, { recursive: true, encoding: "utf8" }).filter((file) => file.endsWith(".md"));
  assert.ok(pages.includes("dist/docs/build/typescript.md"));
  for (const page of pages) {
    for (const [, target = ""] of readFileSync(join(installed, page), "utf8").matchAll(/\B\[[^\]]*\]\(([\w./-]+)[#)]/g)) {
      assert.ok(existsSync(join(installed, page, "..", target)), `${page} links to ${target}`);
    }
  }
  await execute(
    join(modules, ".bin/tsc"),
    ["--strict", "--module", "nodenext", "--types", "node", "--typeRoots", join(modules, "@types"), "shop.ts"],
    { cwd },
  );

  const cluster = await Cluster.start("--nodes", "3");
  t.after(() => cluster.stop());
  // The shop never closes its client, and must end all the same.
  const { stdout } = await execute(process.execPath, ["shop.js"], {
    cwd,
    env: { CATENA_CLUSTER: cluster.address },
    timeout: 60_000,
  });
  assert.equal(
    stdout,
    "Alice has 50n gold left\nall gold: 150n swords: 1\ngold: 50n\nalice/items/shield oak\nalice/items/sword steel\n",
  );
});
