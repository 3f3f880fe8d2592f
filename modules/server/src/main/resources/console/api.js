// Signs calls as an SDK does. The secret stays in this tab's memory, in a key that cannot be read back.

const SCOPE = "console/sqs/aws4_request";
const SIGNED_HEADERS = "host;x-amz-date;x-amz-target";
const TIMEOUT_MILLIS = 20_000;
const LOOKING = /^(Get|List|Status|NodeInfo)/;

const utf8 = (text) => new TextEncoder().encode(text);
const hex = (bytes) =>
  Array.from(new Uint8Array(bytes), (byte) => byte.toString(16).padStart(2, "0")).join("");
const sha256 = async (text) => hex(await crypto.subtle.digest("SHA-256", utf8(text)));
const hmacKey = (bytes) =>
  crypto.subtle.importKey("raw", bytes, { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);
const hmac = (key, text) => crypto.subtle.sign("HMAC", key, utf8(text));

async function signedHeaders(accessKey, secret, target, body) {
  const time = new Date().toISOString().replace(/[-:]|\.\d+/g, "");
  const scope = `${time.slice(0, 8)}/${SCOPE}`;
  const headers = `host:${location.host}\nx-amz-date:${time}\nx-amz-target:${target}\n`;
  const request = ["POST", "/", "", headers, SIGNED_HEADERS, await sha256(body)].join("\n");
  let key = secret;
  for (const part of scope.split("/")) key = await hmacKey(await hmac(key, part));
  const signature = hex(await hmac(key, ["AWS4-HMAC-SHA256", time, scope, await sha256(request)].join("\n")));
  return {
    authorization: `AWS4-HMAC-SHA256 Credential=${accessKey}/${scope}, SignedHeaders=${SIGNED_HEADERS}, Signature=${signature}`,
    "content-type": "application/x-amz-json-1.0",
    "x-amz-date": time,
    "x-amz-target": target,
  };
}

/** Gives a session once the cluster has accepted the key. */
export async function signIn(accessKey, secretKey) {
  if (!isSecureContext) throw new Error("Browsers sign only on https or localhost. Open the console there.");
  if (!/^\w+$/.test(accessKey)) throw new Error("An access key has only letters and digits.");
  const secret = await hmacKey(utf8(`AWS4${secretKey}`));
  const isOperator = accessKey.startsWith("TQAD");

  /** A caller who passes the same map again repeats those of its calls whose outcome is unknown. */
  async function call(action, request = {}, unsettled = new Map()) {
    const body = JSON.stringify(request);
    // With no ID, a second purge within a minute would be taken for a retry.
    const invocation = unsettled.get(action + body) ?? { id: crypto.randomUUID(), attempt: 0 };
    invocation.attempt++;
    unsettled.set(action + body, invocation);
    const headers = await signedHeaders(
      accessKey,
      secret,
      `${isOperator ? "TideqAdmin" : "AmazonSQS"}.${action}`,
      body,
    );
    const response = await fetch("/", {
      method: "POST",
      headers: {
        ...headers,
        "amz-sdk-invocation-id": invocation.id,
        "amz-sdk-request": `attempt=${invocation.attempt}`,
      },
      body,
      signal: AbortSignal.timeout(TIMEOUT_MILLIS),
    }).catch(() => {
      const doubt = LOOKING.test(action) ? "" : ", and the call may have taken effect";
      throw new Error(`The node did not answer${doubt}. If this lasts, open the console on another node.`);
    });
    const answer = await response.json().catch(() => null);
    // The ID is ours alone, so the purge in the way is an earlier attempt. The browser may have repeated this one.
    if (answer?.__type?.endsWith("PurgeQueueInProgress"))
      throw new Error("An earlier attempt has had its effect, or the queue was created again. Nothing more was taken.");
    if (answer && response.status < 500) unsettled.delete(action + body);
    if (!response.ok || !answer)
      throw new Error(answer?.message ?? `${action} failed with status ${response.status}.`);
    return answer;
  }

  // NodeInfo needs no majority of replicas, so an operator can sign in during an outage.
  await (isOperator ? call("NodeInfo") : call("ListQueues", { MaxResults: 1 }));
  return { accessKey, isOperator, call };
}
