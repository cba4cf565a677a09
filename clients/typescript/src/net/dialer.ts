import { readFileSync } from "node:fs";
import { connect, type ClientHttp2Session } from "node:http2";
import { text } from "node:stream/consumers";
import { checkServerIdentity, createSecureContext, type PeerCertificate, type SecureContext } from "node:tls";
import type { Target } from "./target.js";

/** The paths of PEM files. They are read again for each new connection, so a renewed certificate needs no restart. */
export interface TlsFiles {
  caFile: string;
  certFile: string;
  keyFile: string;
}

/** So many bytes of answers may be on their way. */
const receiveWindow = 8 << 20;
/** Node's default of 10 MB is less than two large calls. */
const sessionMegabytes = 128;
const questionTimeoutMs = 5000;

function load({ caFile, certFile, keyFile }: TlsFiles): SecureContext {
  return createSecureContext({
    ca: readFileSync(caFile),
    cert: readFileSync(certFile),
    key: readFileSync(keyFile),
    minVersion: "TLSv1.3",
    // The CA need not be a root.
    allowPartialTrustChain: true,
  });
}

/** A server must have the role of a node, so that no client can pose as one. */
function checkNode(host: string, certificate: PeerCertificate): Error | undefined {
  if ([certificate.subject.OU].flat().includes("catena-node")) return checkServerIdentity(host, certificate);
  return new Error("the server's certificate does not have the role node");
}

/** Makes the client's connections. */
export class Dialer {
  readonly #tls: { readonly files: TlsFiles; context: SecureContext } | undefined;
  readonly #sessions = new Set<ClientHttp2Session>();
  #closed = false;

  constructor(files: TlsFiles | undefined) {
    this.#tls = files && { files, context: load(files) };
  }

  dial({ address, ip, family }: Target): ClientHttp2Session {
    if (this.#closed) throw new Error("the client is closed");
    // The final dot of a full name is only for the resolver.
    const session = connect(`${this.#tls ? "https" : "http"}://${address.replace(".:", ":")}`, {
      lookup: (_, { all }, found) => setImmediate(found, null, all ? [{ address: ip, family }] : ip, family),
      settings: { initialWindowSize: receiveWindow },
      maxSessionMemory: sessionMegabytes,
      secureContext: this.#renewed(),
      checkServerIdentity: checkNode,
    });
    this.#sessions.add(session);
    session.on("connect", () => {
      if (!session.destroyed) session.setLocalWindowSize(receiveWindow);
    });
    // Its requests report the error.
    session.on("error", () => undefined);
    session.on("close", () => this.#sessions.delete(session));
    // Only the timer of a call keeps the process alive.
    session.unref();
    return session;
  }

  close(): void {
    this.#closed = true;
    for (const session of this.#sessions) session.destroy();
  }

  #renewed(): SecureContext | undefined {
    try {
      if (this.#tls) this.#tls.context = load(this.#tls.files);
    } catch {
      // The files are being replaced, and the last good ones serve meanwhile.
    }
    return this.#tls?.context;
  }
}

/** Gets a JSON document from a node. */
export async function ask(session: ClientHttp2Session, path: string): Promise<unknown> {
  const request = session.request({ ":path": path });
  const timer = setTimeout(() => request.destroy(new Error("there is no answer")), questionTimeoutMs).unref();
  let status: number | undefined;
  request.on("response", (headers) => (status = headers[":status"]));
  try {
    const body = await text(request);
    if (status !== 200) throw new Error(status ? `${body.trim().slice(0, 500)} (HTTP ${status})` : "the connection was closed");
    return JSON.parse(body);
  } finally {
    clearTimeout(timer);
  }
}
