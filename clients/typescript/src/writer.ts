import { BinaryWriter } from "@bufbuild/protobuf/wire";

/** The largest message after which a writer keeps its buffer. */
const maxKeptBytes = 256 << 10;

let idleWriter: BinaryWriter | undefined;

/** Returns an empty writer. It usually has a buffer already, whose allocation takes longer than encoding a small message. */
export function takeWriter(): BinaryWriter {
  const writer = idleWriter ?? new BinaryWriter();
  idleWriter = undefined;
  return writer;
}

/** Returns a copy of what writer has written. The caller must not use writer afterwards. */
export function finishWriter(writer: BinaryWriter): Uint8Array<ArrayBuffer> {
  const message = writer.finish();
  if (message.length <= maxKeptBytes) idleWriter = writer;
  return message;
}
