// The change feed's options and transactions.
import { create } from "@bufbuild/protobuf";
import { timestampDate, timestampFromDate } from "@bufbuild/protobuf/wkt";
import { valueOf } from "./decode.js";
import { invalid } from "./error.js";
import * as pb from "./gen/catena/v1/catena_pb.js";
import type { RequestId } from "./id.js";
import { checkText, toBuffer, type Bytes } from "./input.js";
import { Item, type Content, type Value } from "./query.js";

/** Where a feed begins: now, at the oldest that is kept, with every key that exists, at a time, or after an earlier batch. */
export type Start = "now" | "oldest" | "snapshot" | Date | { cursor: string };

/** What a feed has. A cursor keeps the partition or the share, but not the prefixes. */
export interface FeedOptions {
  /** Only this partition. */
  partition?: string;
  /** Only the partitions of one of so many consumers, which count from 0. */
  share?: { index: number; of: number };
  /** Only the partitions whose names start with one of these. */
  partitionPrefixes?: readonly string[];
  /** Only the transactions that change a key with this prefix. */
  prefix?: Bytes;
}

export const feedOptions = ["partition", "share", "partitionPrefixes", "prefix"];

export interface Batch {
  /** Those of one partition are in the order in which they were applied. There may be none. */
  readonly transactions: Transaction[];
  /** The place after them. */
  readonly cursor: string;
  /** Whether that is past all that had committed before the feed was opened, and past any snapshot. */
  readonly caughtUp: boolean;
}

/** What one commit did to one partition. Names of partitions and IDs that are not UTF-8 have replacement characters. */
export interface Transaction {
  readonly partition: string;
  readonly version: bigint;
  readonly time: Date;
  /** A snapshot and an expiry have none. */
  readonly id: RequestId | undefined;
  /** All partitions of a commit that named several, its home first. Otherwise it is empty. */
  readonly partitions: string[];
  /** This is no transaction, but some keys of the partition as of the version. */
  readonly snapshot: boolean;
  /** The cluster has deleted the keys because their deadlines had passed. */
  readonly expired: boolean;
  /** A part of the restore of the partition. The first deletes all keys, and the last has no changes. */
  readonly restored: boolean;
  readonly changes: Change[];
}

/** A key with its new value. After a delete it does not exist. */
export class Change extends Item {
  /** Every key that starts with this one was deleted. */
  readonly prefixDeleted: boolean;
  /** The length of a large value that has since been replaced, and is no longer kept. Its bytes are empty. */
  readonly omitted: number | undefined;
  /** By how much a counter has changed, if the transaction has read it. */
  readonly added: bigint | undefined;
  /** Otherwise the value before, if the transaction has read it and it is small. */
  readonly old: Value | undefined;
  readonly movedFrom: Buffer | undefined;

  constructor({ subject, content, added, old, source, version, expiresAtMs }: pb.Change, ofTransaction: bigint) {
    const value = contentOf(content);
    const expiresAt = expiresAtMs === undefined ? undefined : new Date(Number(expiresAtMs));
    super(Buffer.from(subject.value ?? ""), value, value === undefined ? 0n : version || ofTransaction, expiresAt);
    this.prefixDeleted = content.case === "prefixDeleted";
    this.omitted = content.case === "omitted" ? content.value : undefined;
    this.added = added;
    this.old = old && valueOf(old);
    this.movedFrom = source.case && Buffer.from(source.value);
  }
}

function contentOf(content: pb.Change["content"]): Content {
  if (content.case === "counter") return content.value;
  if (content.case === "value" || content.case === "valueRaw") return Buffer.from(content.value);
  return content.case === "omitted" ? Buffer.alloc(0) : undefined;
}

function textOf(name: string | Uint8Array = ""): string {
  return typeof name === "string" ? name : Buffer.from(name).toString();
}

function transactionOf(t: pb.Transaction): Transaction {
  const id = textOf(t.requestId.value);
  return {
    partition: textOf(t.place.value),
    version: t.version,
    time: t.time ? timestampDate(t.time) : new Date(0),
    id: t.requestId.case && (t.idExpires ? { uuid: id } : { name: id }),
    partitions: t.partitions.concat(t.partitionsRaw.map(textOf)),
    snapshot: t.snapshot,
    expired: t.expired,
    restored: t.restored,
    changes: t.changes.map((change) => new Change(change, t.version)),
  };
}

export function batchOf({ transactions, cursor }: pb.ChangesResponse, caughtUp: boolean): Batch {
  return { transactions: transactions.map(transactionOf), cursor, caughtUp };
}

function startOf(from: Start): pb.ChangesRequest["from"] {
  if (from === "now" || from === "oldest" || from === "snapshot") return { case: from, value: true };
  if (!(from instanceof Date))
    return { case: "cursor", value: checkText("cursor", (from as Partial<typeof from> | undefined)?.cursor) };
  if (Number.isNaN(from.getTime())) throw invalid("the date is invalid");
  return { case: "since", value: timestampFromDate(from) };
}

export function requestFor(from: Start, options: FeedOptions): pb.ChangesRequest {
  const request = create(pb.ChangesRequestSchema, { from: startOf(from) });
  if ("partition" in options) request.partition = checkText("partition", options.partition);
  if ("prefix" in options) request.under = { case: "prefixRaw", value: toBuffer("prefix", options.prefix) };
  if ("share" in options) {
    const { index, of } = { ...options.share };
    if (index >>> 0 !== index || of >>> 0 !== of || of === 0) throw invalid(`there is no share ${index} of ${of}`);
    [request.share, request.shares] = [index, of];
  }
  if (options.partitionPrefixes?.length === 0) throw invalid("the option partitionPrefixes is empty");
  request.partitionPrefixes = (options.partitionPrefixes ?? []).map((prefix) => checkText("prefix of partitions", prefix));
  return request;
}
