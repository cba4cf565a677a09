import { once } from "node:events";
import { createServer, type Http2Session, type ServerHttp2Stream } from "node:http2";
import type { AddressInfo } from "node:net";
import type { TestContext } from "node:test";
import { create, fromBinary, toBinary, type MessageInitShape } from "@bufbuild/protobuf";
import * as pb from "../src/gen/catena/v1/catena_pb.js";
import { frame, FrameReader } from "../src/net/frames.js";

export type Reply = NonNullable<MessageInitShape<typeof pb.AnswerSchema>["result"]> | "hang up" | "silence";

export const applied: Reply = { case: "applied", value: { version: 7n } };
export const snapshot: Reply = { case: "snapshot", value: { items: [{ content: { case: "missing", value: true } }] } };

export function failure(outcome: keyof typeof pb.Outcome, reason: keyof typeof pb.Reason = "REASON_UNSPECIFIED"): Reply {
  return { case: "failure", value: { outcome: pb.Outcome[outcome], reason: pb.Reason[reason] } };
}

/** Serves a quiet feed as a proxy does that is being reloaded: it says GOAWAY, and keeps the stream. */
function followWhileLeaving(stream: ServerHttp2Stream): void {
  const empty = frame(toBinary(pb.ChangesResponseSchema, create(pb.ChangesResponseSchema, { cursor: "c", caughtUp: true })));
  const ticker = setInterval(() => stream.write(empty), 20).unref();
  stream.on("close", () => clearInterval(ticker)).session?.close();
}

/** Starts a node that gives these replies in order, and then the last again and again. */
export async function fakeNode(
  t: TestContext,
  replies: Reply[],
  cluster = "ours",
  peers: string[] = [],
  at = { host: "127.0.0.1", port: 0 },
): Promise<{ address: string; calls: pb.Call[] }> {
  const calls: pb.Call[] = [];
  function serve(stream: ServerHttp2Stream): void {
    const frames = new FrameReader();
    let next = 0n;
    stream.on("data", (chunk: Buffer) => {
      for (const call of frames.read(chunk).flatMap((message) => fromBinary(pb.CallsSchema, message).calls)) {
        const [index, result] = [next++, replies[calls.push(call) - 1] ?? replies.at(-1) ?? "silence"];
        if (result === "hang up") stream.session?.destroy();
        else if (result !== "silence")
          stream.write(frame(toBinary(pb.AnswersSchema, create(pb.AnswersSchema, { answers: [{ index, result }] }))));
      }
    });
  }
  const server = createServer().listen(at);
  const sessions: Http2Session[] = [];
  server.on("session", (session) => sessions.push(session));
  server.on("stream", (stream, headers) => {
    stream.on("error", () => undefined).respond({ ":status": 200 });
    if (headers[":method"] === "GET") stream.end(JSON.stringify({ cluster, nodes: peers.map((address) => ({ address })) }));
    else if (headers[":path"]?.endsWith("/Follow")) followWhileLeaving(stream);
    else if (headers["catena-cluster"] === cluster) serve(stream);
    else stream.end();
  });
  t.after(() => {
    server.close();
    for (const session of sessions) session.destroy();
  });
  await once(server, "listening");
  return { address: `${at.host}:${(server.address() as AddressInfo).port}`, calls };
}
