import type { ClientHttp2Stream, IncomingHttpHeaders } from "node:http2";
import { unescape } from "node:querystring";
import { fromBinary } from "@bufbuild/protobuf";
import { BinaryWriter, WireType } from "@bufbuild/protobuf/wire";
import * as pb from "../gen/catena/v1/catena_pb.js";
import type { Contact } from "./contact.js";
import { frame, FrameReader } from "./frames.js";

// Silence is counted in ticks and not by the clock, so a process that has blocked its own event loop does not blame the node.
const tickMs = 250;
const deadAfterTicks = 8;

/** One sending of a call. */
export interface Attempt<Call> {
  readonly call: Call;
  /** The message Call, without its timeout. */
  readonly body: Uint8Array;
  /** How long the node keeps trying. */
  readonly patienceMs: number;
}

export interface LinkEvents<Call> {
  answered(attempt: Attempt<Call>, result: pb.Answer["result"]): void;
  /** The link takes more calls, or never will again. */
  changed(): void;
  /** The attempts may have arrived, and will get no answer. Nothing follows this event. */
  ended(lost: Attempt<Call>[], cause: Error): void;
}

/** One gRPC stream to one node. */
export class Link<Call> {
  readonly contact: Contact;
  readonly openedAt = performance.now();
  /** It takes no more calls, and ends once it has answered those that it has. */
  retired = false;
  readonly #events: LinkEvents<Call>;
  readonly #stream: ClientHttp2Stream;
  readonly #frames = new FrameReader();
  readonly #ticker: NodeJS.Timeout;
  /** By their index in the stream, the oldest first. */
  readonly #unanswered = new Map<number, Attempt<Call>>();
  /** So many calls were given to the stream, and so many have left the process. */
  #sent = 0;
  #left = 0;
  /** Ticks with calls unanswered since the connection, and since the stream, last showed life. */
  #silent = 0;
  #stalled = 0;
  #pinging = false;
  #ended = false;

  constructor(contact: Contact, events: LinkEvents<Call>) {
    this.contact = contact;
    this.#events = events;
    this.#stream = contact.session.request({
      ":method": "POST",
      ":path": `/${pb.Catena.typeName}/${pb.Catena.method.stream.name}`,
      "content-type": "application/grpc",
      // Calls.read checks the pages of the reads that are not paged.
      "catena-paged": "true",
      te: "trailers",
      "catena-cluster": contact.clusterId,
    });
    const conclude = (headers: IncomingHttpHeaders) =>
      this.#end(
        new Error(
          unescape(
            String(
              headers["grpc-message"] ??
                `the stream ended with the status ${String(headers["grpc-status"] ?? headers[":status"])}`,
            ),
          ),
        ),
      );
    this.#stream
      .on("response", (headers) => {
        if (headers[":status"] !== 200 || "grpc-status" in headers) conclude(headers);
      })
      .on("trailers", (headers: IncomingHttpHeaders) => this.#stream.prependOnceListener("end", () => conclude(headers)))
      .on("data", (chunk: Buffer) => this.#receive(chunk))
      .on("drain", () => events.changed())
      .on("error", (error: Error) => this.#end(error))
      .on("end", () => this.#end(new Error("the stream has ended")))
      .on("close", () => this.#end(new Error("the connection was closed")));
    this.#ticker = setInterval(() => this.#tick(), tickMs).unref();
    contact.session.on("goaway", () => this.retire());
  }

  get hasRoom(): boolean {
    return !this.retired && !this.#stream.writableNeedDrain;
  }

  send(attempts: readonly Attempt<Call>[]): void {
    const message = new BinaryWriter();
    for (const attempt of attempts) {
      this.#unanswered.set(this.#sent++, attempt);
      message.tag(pb.CallsSchema.field.calls.number, WireType.LengthDelimited).fork().raw(attempt.body);
      message.tag(pb.CallSchema.field.timeoutMs.number, WireType.Varint).uint32(attempt.patienceMs).join();
    }
    const sent = this.#sent;
    this.#stream.write(frame(message.finish()), () => (this.#left = sent));
  }

  retire(): void {
    if (this.retired) return;
    this.retired = true;
    this.#stream.end();
    this.#events.changed();
  }

  #receive(chunk: Buffer): void {
    this.#silent = this.#stalled = 0;
    try {
      for (const message of this.#frames.read(chunk)) {
        for (const { index, result } of fromBinary(pb.AnswersSchema, message).answers) {
          const attempt = this.#unanswered.get(Number(index));
          this.#unanswered.delete(Number(index));
          if (attempt) this.#events.answered(attempt, result);
        }
      }
    } catch (error) {
      this.#end(error as Error);
    }
  }

  /** A node that has lost power sends neither an answer nor a reset. A proxy in front of it may even go on answering pings. */
  #tick(): void {
    const [first] = this.#unanswered;
    if (!first) {
      if (this.retired) this.#end(new Error("the client has left the node"));
      return;
    }
    const [index, oldest] = first;
    // The node's patience begins only when the call has reached it.
    if (index < this.#left) this.#stalled++;
    if (++this.#silent > deadAfterTicks || this.#stalled > oldest.patienceMs / tickMs + deadAfterTicks) {
      this.#end(new Error("the node has gone silent"));
    } else if (this.#silent > 1 && !this.#pinging && !this.contact.session.destroyed) {
      this.#pinging = true;
      this.contact.session.ping((error) => {
        this.#pinging = false;
        if (!error) this.#silent = 0;
      });
    }
  }

  #end(cause: Error): void {
    if (this.#ended) return;
    this.#ended = this.retired = true;
    clearInterval(this.#ticker);
    this.contact.session.destroy();
    const lost = [...this.#unanswered.values()];
    this.#unanswered.clear();
    this.#events.ended(lost, new Error(`${this.contact.address}: ${cause.message}`, { cause }));
  }
}
