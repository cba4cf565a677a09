// Makes one read for the contract tests, and prints how it ended.
//
//   node reach.js ADDRESS SECONDS CA CERT KEY
import { Client, type CatenaError } from "../src/index.js";

const [address = "", seconds, caFile = "", certFile = "", keyFile = ""] = process.argv.slice(2);
try {
  await new Client(address, { timeoutMs: 1000 * Number(seconds), tls: { caFile, certFile, keyFile } }).get("p", "k");
  console.log("APPLIED");
} catch (error) {
  console.log((error as CatenaError).outcome, (error as Error).message);
}
