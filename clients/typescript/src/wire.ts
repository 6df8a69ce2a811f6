export * from "./generated/qgraph/wire/v1/client_pb.js";
export * from "./generated/qgraph/wire/v1/transaction_pb.js";
export * from "./generated/qgraph/wire/v1/watch_pb.js";
