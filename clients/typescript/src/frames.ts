import { toBinary } from "@bufbuild/protobuf";
import { WireType } from "@bufbuild/protobuf/wire";
import { type RequestBatch, RequestBatchSchema } from "./wire.js";
import { finishWriter, takeWriter } from "./writer.js";

/** Is below the frame size at which a server closes the connection. */
export const maxRequestBytes = 64 << 20;
/** Limits the requests that share a frame, so that together they exceed none of a server's limits. */
const maxSharedFrameBytes = 1 << 20;

/** Returns RequestBatch frames with encodedRequests in order. The last one also has the fields of batch. */
export function* encodeFrames(encodedRequests: Uint8Array[], batch: RequestBatch | undefined) {
  let writer = takeWriter();
  let byteCount = 0;
  for (const request of encodedRequests) {
    if (byteCount > 0 && byteCount + request.length > maxSharedFrameBytes) {
      yield finishWriter(writer);
      writer = takeWriter();
      byteCount = 0;
    }
    writer.tag(RequestBatchSchema.field.requests.number, WireType.LengthDelimited).bytes(request);
    byteCount += request.length;
  }
  if (batch) writer.raw(toBinary(RequestBatchSchema, batch));
  yield finishWriter(writer);
}

/** Joins the chunks of a large response, which follow a text message with its length. */
export class ChunkAssembler {
  #message: Uint8Array | undefined;
  #byteCount = 0;
  /** When the length of the incomplete response has arrived. */
  startedAtMs: number | undefined;

  /** Takes each WebSocket message, and returns the response that it completes. */
  add(data: ArrayBuffer | string): Uint8Array | undefined {
    if (typeof data === "string") {
      [this.#message, this.#byteCount, this.startedAtMs] = [new Uint8Array(Number(data)), 0, performance.now()];
      return undefined;
    }
    const message = this.#message;
    if (!message) return new Uint8Array(data);
    message.set(new Uint8Array(data), this.#byteCount);
    if ((this.#byteCount += data.byteLength) < message.length) return undefined;
    this.#message = this.startedAtMs = undefined;
    return message;
  }
}
