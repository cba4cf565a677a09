import type { Calls } from "./calls.js";
import { versionIs } from "./condition.js";
import { CatenaError } from "./error.js";
import { Guards } from "./guards.js";
import type { Range } from "./input.js";
import { bytesOf, rawKey, within, type RawKey } from "./order.js";
import { Overlay } from "./overlay.js";
import { cut, Item, keysWanted, only, type Page, type Place, type Query, type Scan, type Snapshot } from "./query.js";
import type { Operation } from "./txn.js";

interface Part {
  readonly overlay: Overlay;
  /** The stored keys that the guards cover. */
  readonly seen: Map<RawKey, Item>;
}

/** One state of the data, with a run's changes on top. Each read revalidates all before it, so no two may be under way at once. */
export class View {
  readonly guards = new Guards();
  /** That of the last read in the home. */
  version = 0n;
  readonly #home: string;
  readonly #calls: Calls;
  readonly #parts = new Map<string, Part>();

  constructor(calls: Calls, home: string) {
    this.#calls = calls;
    this.#home = home;
  }

  apply(op: Operation): void {
    const partition = op.partition ?? this.#home;
    this.#part(partition).overlay.apply(op, this.#part(op.kind === "move" ? (op.toPartition ?? partition) : partition).overlay);
  }

  async get(partition: string, keys: readonly RawKey[]): Promise<Item[]> {
    const { overlay } = this.#part(partition);
    const wanted: Place[] = [];
    for (const key of new Set(keys)) {
      const { from } = overlay.originOf(key);
      if (from && !this.#part(from.partition).seen.has(from.key))
        wanted.push({ partition: from.partition, key: bytesOf(from.key) });
    }
    if (wanted.length > 0) {
      const { items } = await this.#read(partition, (home) => ({
        get: wanted.map((place) => (place.partition === home ? place.key : place)),
      }));
      for (const [i, { partition }] of wanted.entries()) {
        const item = only(items.slice(i, i + 1));
        this.#remember(partition, item);
        this.guards.addKey(partition, versionIs(item.keyBytes, item.version));
      }
    }
    return keys.map((key) => this.#item(overlay, key));
  }

  async scan(partition: string, scan: Scan): Promise<Item[]> {
    const found: Item[] = [];
    const wanted = keysWanted(scan);
    const { overlay } = this.#part(partition);
    const removed = [...overlay.changed.keys()].filter(within(scan)).filter((key) => overlay.lacks(key)).length;
    // The run may have deleted the keys of a page. The first has room for the single ones, and pages double, so that passing them takes few guards.
    for (let rest = scan.limit ? { ...scan, limit: Math.min(wanted + removed, 0xffff_ffff) } : scan; found.length < wanted;) {
      const { items, next } = await this.#page(partition, rest);
      let keys = items.map((item) => this.#remember(partition, item));
      const changed = [...overlay.changed.keys()].filter(within(next ? cut(rest, next).covered : rest));
      if (changed.length > 0) {
        keys = [...new Set(keys.concat(changed))].sort();
        if (scan.reverse) keys.reverse();
      }
      for (const item of await this.#getInParts(partition, keys)) if (item.exists && found.length < wanted) found.push(item);
      if (!next) break;
      rest = { ...cut(rest, next).rest, limit: wanted === Infinity ? 0 : 2 * items.length };
    }
    return found;
  }

  /** It leaves the run's changes out. */
  async countStored(partition: string, range: Range): Promise<number> {
    for (let rest = range, sum = 0; ;) {
      const { count, next } = await this.#page(partition, { ...rest, count: true });
      sum += count;
      if (!next) return sum;
      rest = cut(rest, next).rest;
    }
  }

  /** The values that the run has moved may not fit one reply, and their sizes are not known beforehand. */
  async #getInParts(partition: string, keys: readonly RawKey[]): Promise<Item[]> {
    try {
      return await this.get(partition, keys);
    } catch (error) {
      if (!(error instanceof CatenaError) || error.outcome !== "INVALID" || keys.length < 2) throw error;
      const first = await this.#getInParts(partition, keys.slice(0, keys.length >> 1));
      return first.concat(await this.#getInParts(partition, keys.slice(first.length)));
    }
  }

  async #page(partition: string, scan: Scan & { count?: boolean }): Promise<Page> {
    const page = only(
      (await this.#read(partition, (home) => ({ scan: [partition === home ? scan : { ...scan, partition }] }))).pages,
    );
    this.guards.addPage(partition, page);
    return page;
  }

  /** A read's home is the run's if anything was read there, since that should be the busiest. Otherwise a run that reads one guest would hold keys for nothing. */
  async #read(partition: string, queryAt: (home: string) => Query): Promise<Snapshot> {
    const home = this.guards.partitions.has(this.#home) ? this.#home : partition;
    const { get = [], scan = [] } = queryAt(home);
    const snapshot = await this.#calls.read(home, {
      get,
      scan,
      guards: this.guards.beside(get.length + scan.length),
      paged: true,
    });
    if (home === this.#home) this.version = snapshot.version;
    return snapshot;
  }

  #part(partition: string): Part {
    const part = this.#parts.get(partition) ?? { overlay: new Overlay(partition), seen: new Map() };
    this.#parts.set(partition, part);
    return part;
  }

  #remember(partition: string, item: Item): RawKey {
    const key = rawKey(item.keyBytes);
    this.#part(partition).seen.set(key, item);
    return key;
  }

  /** Returns a copy, which the update's function may change without harm to the run. */
  #item(overlay: Overlay, key: RawKey): Item {
    const { from, written, added } = overlay.originOf(key);
    const stored = from && this.#part(from.partition).seen.get(from.key);
    let content = stored ? stored.content : written;
    if (typeof content === "object") content = Buffer.from(content);
    else if (added !== undefined) content = (content ?? 0n) + added;
    if (!stored || overlay.changed.has(key)) return new Item(bytesOf(key), content, 0n);
    return new Item(bytesOf(key), content, stored.version, stored.expiresAt && new Date(stored.expiresAt));
  }
}
