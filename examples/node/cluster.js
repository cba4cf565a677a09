// A gRPC client for each node. Like the catena command, this reads CATENA_CLUSTER,
// and for a cluster with TLS CATENA_TLS_CA, CATENA_TLS_CERT and CATENA_TLS_KEY.
import { readFileSync } from "node:fs";
import { createClient } from "@connectrpc/connect";
import { createGrpcTransport, Http2SessionManager } from "@connectrpc/connect-node";
import { Catena } from "./gen/catena/v1/catena_pb.js";

const { env } = process;
const tls = env.CATENA_TLS_CA
  ? { ca: readFileSync(env.CATENA_TLS_CA), cert: readFileSync(env.CATENA_TLS_CERT), key: readFileSync(env.CATENA_TLS_KEY) }
  : undefined;
const sessions = (env.CATENA_CLUSTER ?? "127.0.0.1:7400")
  .split(",")
  .map((address) => new Http2SessionManager(`${tls ? "https" : "http"}://${address.trim()}`, {}, tls));
export const nodes = sessions.map((sessionManager) =>
  createClient(Catena, createGrpcTransport({ baseUrl: sessionManager.authority, sessionManager, defaultTimeoutMs: 5000 })),
);

// disconnect lets the process end, which a handshake with a silent node would not.
export const disconnect = () => sessions.forEach((session) => session.abort());

export const op = (key, kind, value) => ({ subject: { case: "key", value: key }, action: { case: kind, value } });
