import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createSecureServer } from "node:http2";
import type { AddressInfo } from "node:net";
import { after, test } from "node:test";
import { Client, Txn } from "../src/index.js";
import { Dialer } from "../src/net/dialer.js";
import { catena, Cluster, temporaryFolder, tlsFiles } from "./cluster.js";

const cluster = await Cluster.start("--nodes", "3", "--tls");
after(() => cluster.stop());
const writer = tlsFiles(cluster.certs, "writer");

test("a limited certificate reaches only its partitions", async () => {
  await catena("certs", "issue", "game-a", "--role", "writer", "--partitions", "game-a/", "--dir", cluster.certs);
  const client = new Client(cluster.address, { tls: tlsFiles(cluster.certs, "game-a"), timeoutMs: 60_000 });
  const denied = { outcome: "INVALID", message: /needs a certificate/ };
  await Promise.all([
    client.commit(new Txn("game-a/1").add("gold", 1)),
    assert.rejects(client.commit(new Txn("game-b/1").clearPartition()), denied),
    assert.rejects(client.get("game-b/1", "gold"), denied),
  ]);
});

test("the final dot of a name is only for the resolver", async (t) => {
  const dialer = new Dialer(writer);
  t.after(() => dialer.close());
  const place = cluster.address;
  const session = dialer.dial({ address: place.replace("127.0.0.1", "db.test."), ip: "127.0.0.1", family: 4, place });
  session.ref();
  // With the dot, the node would end the handshake before it shows its certificate.
  await assert.rejects(once(session, "connect"), { code: "ERR_TLS_CERT_ALTNAME_INVALID", host: "db.test" });
});

test("a mistake with TLS is named, and sends nothing", async (t) => {
  const foreign = temporaryFolder();
  await catena("certs", "ca", "--dir", foreign);
  const impostor = createSecureServer({ cert: readFileSync(writer.certFile), key: readFileSync(writer.keyFile) }, () =>
    assert.fail(),
  );
  await once(impostor.listen(0, "127.0.0.1"), "listening");
  t.after(() => impostor.close());
  const mistakes = [
    [cluster.address, undefined, /HTTPS server/],
    [cluster.address, { ...writer, caFile: tlsFiles(foreign, "").caFile }, /unable to (verify|get local issuer)/],
    [`127.0.0.1:${(impostor.address() as AddressInfo).port}`, writer, /purpose|role node/],
  ] as const;
  await Promise.all(
    mistakes.map(([address, tls, message]) =>
      assert.rejects(new Client(address, { tls, timeoutMs: 3000 }).commit(new Txn("p").add("gold", 1)), {
        outcome: "RETRYABLE",
        message,
      }),
    ),
  );
  assert.throws(() => new Client(cluster.address, { tls: tlsFiles(foreign, "missing") }), /ENOENT/);
});
