// The types of client.js, which a node serves.
export * from "@meterchain/client";
