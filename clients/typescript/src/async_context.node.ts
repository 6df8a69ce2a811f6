export { AsyncLocalStorage as AsyncContext } from "node:async_hooks";
