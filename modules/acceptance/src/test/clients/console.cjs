// Uses the console in Chromium as a person would: console.cjs STORY. ConsoleTest sets each story up.
const assert = require("node:assert/strict");
const { chromium } = require("playwright-core");

const { ENDPOINT, ACCESS_KEY, SECRET_KEY, CHROMIUM, SCREENSHOTS, SERVING_PID } = process.env;
const MARKUP = `<img src=x onerror="document.title='ran'"><b>bold</b> & ü`;

const button = (page, name) => page.getByRole("button", { name, exact: true });
const sees = (page, text) => page.getByText(text).first().waitFor();
const picture = (page, name) => page.screenshot({ path: `${SCREENSHOTS}/${name}.png` });

async function signIn(page, secretKey) {
  await page.getByLabel("Access key").fill(ACCESS_KEY);
  await page.getByLabel("Secret key").fill(secretKey);
  await button(page, "Sign in").click();
}

async function confirm(page, action, typed) {
  await page.getByLabel("to go ahead").fill(typed);
  await button(page, action).click();
}

/** Makes a call as another client of the tenant's would. */
const call = (page, action, request) =>
  page.evaluate(
    async ([key, secret, ...rest]) => {
      const { signIn } = await import("/console/api.js");
      return (await signIn(key, secret)).call(...rest);
    },
    [ACCESS_KEY, SECRET_KEY, action, request],
  );

/** Has the handler answer these actions in the node's place, until the function that it gives is called. */
async function intercept(page, actions, handler) {
  const choose = (route) =>
    actions.test(route.request().headers()["x-amz-target"]) ? handler(route) : route.fallback();
  await page.route(`${ENDPOINT}/`, choose);
  return () => page.unroute(`${ENDPOINT}/`, choose);
}

const loseAnswer = (route) => route.fetch().then(() => route.abort());
const notice = (page, tone, text) => page.locator(`#notices .${tone}`).getByText(text).waitFor();

/** How each change is asked for on the page of the queue "jobs", up to the press that can be repeated. */
const changes = {
  Purge: { action: /PurgeQueue/, press: (page) => confirm(page, "Purge", "jobs") },
  Redrive: { action: /StartMessageMoveTask/, press: (page) => confirm(page, "Redrive", "jobs") },
  Send: {
    action: /SendMessage/,
    prepare: (page) => page.getByLabel("Body").fill("load 7"),
    press: (page) => button(page, "Send").click(),
  },
};

/** Makes each change with its answer spoilt, and then goes on with `after`. */
async function spoilEachChange(page, spoil, after) {
  await signIn(page, SECRET_KEY);
  await page.getByRole("link", { name: "jobs" }).click();
  for (const [name, change] of Object.entries(changes)) {
    const mend = await intercept(page, change.action, spoil);
    await button(page, `${name}…`).click();
    await change.prepare?.(page);
    await change.press(page);
    await notice(page, "warn", /outcome unknown. It may have taken effect/);
    await mend();
    await after(change);
  }
}

/** Searches the queue "failed", with those fields filled in. */
async function searchFailed(page, fields) {
  await signIn(page, SECRET_KEY);
  await page.getByRole("link", { name: "failed" }).click();
  for (const [label, text] of Object.entries(fields)) await page.getByLabel(label, { exact: true }).fill(text);
  await button(page, "Search").click();
}

async function beginRedriveOfLast(page) {
  await signIn(page, SECRET_KEY);
  await page.getByRole("link", { name: "failed" }).click();
  await page.getByRole("row", { name: "load 29" }).getByRole("button").click();
  await button(page, "Redrive this one…").click();
}

async function redriveTo(page, destination) {
  await page.getByLabel("Destination queue").fill(destination);
  await confirm(page, "Redrive from queue", "failed");
}

const stories = {
  async unknownAge(page) {
    await intercept(page, /GetQueueAttributes/, async (route) => {
      const response = await route.fetch();
      const json = await response.json();
      delete json.Attributes.ApproximateAgeOfOldestMessage;
      await route.fulfill({ response, json });
    });
    await signIn(page, SECRET_KEY);
    await page.getByRole("row", { name: /^failed.* 20 0 0 –$/ }).waitFor();
  },

  async valueWithNoName(page) {
    await searchFailed(page, { Text: "load", "Its exact value": "Leeds" });
    await sees(page, "Name the attribute");
  },

  async nameWithNoValue(page) {
    await searchFailed(page, { Attribute: "depot" });
    await sees(page, "Give the value");
  },

  async strayBlanks(page) {
    await searchFailed(page, { Text: "load 24 " });
    await sees(page, "Searched all 20, found 1.");
    await page.getByLabel("Attribute", { exact: true }).fill("depot");
    await page.getByLabel("Its exact value").fill("Leeds ");
    await button(page, "Search").click();
    await sees(page, "The value begins or ends with a space");
  },

  async purgeEndsSearch(page) {
    await searchFailed(page, { Text: "load 24" });
    await sees(page, "found 1.");
    await button(page, "Purge…").click();
    await confirm(page, "Purge", "failed");
    await sees(page, "No messages.");
    assert.equal(await page.locator("td button").count(), 0);
  },

  async matchesGoElsewhere(page) {
    await searchFailed(page, { Text: "load 24" });
    await sees(page, "found 1.");
    await call(page, "PurgeQueue", { QueueUrl: "failed" });
    await sees(page, "found 0.");
    assert.equal(await page.locator("section", { has: button(page, "Search") }).locator("td button").count(), 0);
  },

  async emptiedLastPage(page) {
    await signIn(page, SECRET_KEY);
    await sees(page, "depot-10");
    await button(page, "Next").click();
    await sees(page, "depot-35");
    await call(page, "DeleteQueue", { QueueUrl: "depot-35" });
    await sees(page, "Nothing is left on this page.");
    await button(page, "List from the start").click();
    await sees(page, "depot-10");
  },

  async doubtOutlastsRefusal(page) {
    await beginRedriveOfLast(page);
    const mend = await intercept(page, /RedriveMessageById/, loseAnswer);
    await redriveTo(page, "jobs");
    await notice(page, "warn", "outcome unknown");
    await mend();
    await redriveTo(page, "missing");
    await notice(page, "warn", /outcome unknown.*earlier attempt/);
  },

  async unsentRedrive(page) {
    await beginRedriveOfLast(page);
    await intercept(page, /GetQueueAttributes/, loseAnswer);
    await redriveTo(page, "jobs");
    await notice(page, "bad", "Nothing was changed");
  },

  async noticeInView(page) {
    await beginRedriveOfLast(page);
    await redriveTo(page, "jobs");
    await notice(page, "good", "Redrove");
    const { y } = await page.locator("#notices .good").boundingBox();
    assert.ok(y >= 0, `the notice is ${-y} pixels above the window`);
  },

  async findOne(page) {
    await signIn(page, SECRET_KEY);
    await page.getByRole("link", { name: "failed" }).click();
    const card = page.locator("section", { has: button(page, "Search") });
    async function openMatch(text, summary) {
      await card.getByLabel("Text").fill(text);
      await button(page, "Search").click();
      await sees(page, summary);
      await card.locator("td button").first().click();
    }

    await openMatch("load", "Searched 21 of about 26, found 20.");
    await button(page, "Close").click();
    const mend = await intercept(page, /SearchMessages/, loseAnswer);
    await button(page, "Search on").click();
    await card.getByText("The node did not answer").waitFor();
    await mend();
    await button(page, "Search on").click();
    await sees(page, "Searched all 26, found 25.");

    await openMatch("load 24", "Searched all 26, found 1.");
    await button(page, "Delete this one…").waitFor();
    await picture(page, "find");
    await button(page, "Delete this one…").click();
    await confirm(page, "Delete from queue", "failed");
    await sees(page, "Searched all 26, found 0.");

    await openMatch("A-1742", "Searched all 25, found 1.");
    await button(page, "Redrive this one…").click();
    await confirm(page, "Redrive from queue", "failed");
    await notice(page, "good", "Redrove");
  },

  async topics(page) {
    await signIn(page, SECRET_KEY);
    await page.getByRole("link", { name: "Topics" }).click();
    await page.getByRole("row", { name: "invoices 2 0" }).getByRole("link").click();
    await page.getByRole("row", { name: "audit 0 – The queue has been deleted." }).waitFor();
    await picture(page, "topic");
    await page.getByRole("link", { name: "billing" }).click();
    await page.getByRole("heading", { name: "billing" }).waitFor();
  },

  async keys(page) {
    await signIn(page, SECRET_KEY);
    await page.getByRole("link", { name: "Keys" }).click();
    await button(page, "Create…").click();
    await page.getByLabel("May send").check();
    await page.getByLabel("names start with").fill("pings-");
    await picture(page, "new-key");
    await button(page, "Create").click();
    await sees(page, /AWS_SECRET_ACCESS_KEY=.{40}/);
    await button(page, "Close").click();
    await page.getByRole("row", { name: "Active send pings-" }).getByText("Switch off…").click();
    await button(page, "Switch off").click();
    await page.getByRole("row", { name: "Inactive send pings-" }).waitFor();
    await picture(page, "keys");
    await button(page, "Delete…").click();
    await button(page, "Delete").click();
    await page.getByRole("row", { name: "pings-" }).waitFor({ state: "detached" });
  },

  async keyAfterALostAnswer(page) {
    await signIn(page, SECRET_KEY);
    await page.getByRole("link", { name: "Keys" }).click();
    await button(page, "Create…").click();
    await page.getByLabel("names start with").fill("pings-");
    const mend = await intercept(page, /CreateLimitedAccessKey/, loseAnswer);
    await button(page, "Create").click();
    await sees(page, /The node did not answer/);
    await mend();
    await button(page, "Create").click();
    await sees(page, /AWS_SECRET_ACCESS_KEY=.{40}/);
  },

  async expiredKey(page) {
    await intercept(page, /ListAccessKeys/, async (route) => {
      const response = await route.fetch();
      const json = await response.json();
      for (const key of json.AccessKeyMetadata) key.Expiration = "2001-01-01T00:00:00Z";
      await route.fulfill({ response, json });
    });
    await signIn(page, SECRET_KEY);
    await page.getByRole("link", { name: "Keys" }).click();
    await page.getByRole("row", { name: "Expired" }).waitFor();
  },

  async repeatTooLate(page) {
    let millis = Date.now();
    await spoilEachChange(page, loseAnswer, async ({ action, press }) => {
      let sent = 0;
      const mend = await intercept(page, action, (route) => route.fallback(void sent++));
      await page.clock.setSystemTime((millis = Math.max(millis, Date.now()) + 280_000));
      for (let i = 0; i < 2; i++) {
        await press(page);
        await notice(page, "warn", "too late to repeat");
      }
      assert.equal(sent, 0);
      await mend();
      await button(page, "Close").click();
    });
  },

  async proxyGivesUp(page) {
    const timeOut = (route) => route.fetch().then(() => route.fulfill({ status: 504, body: "<h1>Timeout</h1>" }));
    await spoilEachChange(page, timeOut, async ({ press }) => {
      await press(page);
      await page.locator("#notices .good").waitFor();
      await page.locator("dialog").waitFor({ state: "detached" });
    });
  },

  async laterDeadLetters(page) {
    await signIn(page, SECRET_KEY);
    await page.getByRole("link", { name: "failed" }).click();
    await page.getByRole("cell", { name: "older" }).nth(19).waitFor();
    await button(page, "Next").click();
    await page.locator("tbody tr").nth(5).waitFor({ state: "detached" });

    const receive = (QueueUrl, more) => call(page, "ReceiveMessage", { QueueUrl, WaitTimeSeconds: 1, ...more });
    await call(page, "PurgeQueue", { QueueUrl: "failed" });
    await call(page, "SendMessage", { QueueUrl: "jobs", MessageBody: "newer" });
    for (let i = 0; i < 2; i++) await receive("jobs", { VisibilityTimeout: 0 });
    await sees(page, /^Visible1$/);
    await page.locator("table").waitFor({ state: "detached" });

    assert.equal(await page.getByText(/No (more )?messages/).count(), 0);
    await picture(page, "listing-ends");
    await button(page, "List from the start").click();
    await page.getByRole("cell", { name: "newer" }).waitFor();
  },

  async signOutWhileHung(page) {
    await signIn(page, SECRET_KEY);
    await page.getByLabel("Name contains").fill("jo");
    await page.getByRole("link", { name: "jobs" }).click();
    await sees(page, "load 7");
    const mend = await intercept(page, /./, () => {});
    await page.route(`${ENDPOINT}/console`, () => {});

    await button(page, "Sign out").click({ noWaitAfter: true });

    await button(page, "Sign in").waitFor();
    assert.doesNotMatch((await page.locator("body").innerText()) + page.url(), new RegExp(`load 7|jobs|Purge|${ACCESS_KEY}`));
    await mend();
    await signIn(page, SECRET_KEY);
    assert.equal(await page.getByLabel("Name contains").inputValue(), "");
  },

  async login(page) {
    await signIn(page, "wrong");
    await sees(page, "Check the secret key");
    await picture(page, "login");
    await signIn(page, SECRET_KEY);
    await sees(page, "No queues yet");
    assert.deepEqual(
      await page.evaluate(() => [document.cookie, localStorage.length, sessionStorage.length]),
      ["", 0, 0],
    );
    await button(page, "Sign out").click();
    await button(page, "Sign in").waitFor();
  },

  async search(page) {
    await signIn(page, SECRET_KEY);
    await sees(page, "depot-10");
    await button(page, "Next").click();
    await page.getByRole("link", { name: "depot-39" }).click();
    await page.getByRole("link", { name: "← Queues" }).click();
    await page.getByRole("link", { name: "depot-39" }).waitFor();
    await button(page, "Previous").click();
    await sees(page, "depot-10");
    await page.getByLabel("Name contains").fill("POT-3");
    await page.getByRole("row", { name: /depot-37 1 0 0 \d+/ }).waitFor();
    assert.equal(await page.locator("tbody tr").count(), 10);
    await picture(page, "queues");
  },

  async sendAndPurge(page) {
    await signIn(page, SECRET_KEY);
    await page.getByRole("link", { name: "jobs.fifo" }).click();
    await button(page, "Send…").click();
    await page.getByLabel("Body").fill(MARKUP);
    await page.getByLabel("Group").fill("<i>truck</i>");
    await button(page, "Send").click();
    await page.getByRole("cell", { name: MARKUP }).waitFor();
    await picture(page, "queue");
    await page.locator("tbody button").click();
    assert.equal(await page.locator("dialog pre").textContent(), MARKUP);
    assert.equal(await page.locator("main img, main b, main i").count(), 0);
    await picture(page, "message");
    await button(page, "Close").click();

    await button(page, "Purge…").click();
    await confirm(page, "Purge", "jobs");
    await sees(page, "Nothing was changed");
    await confirm(page, "Purge", "jobs.fifo");
    await sees(page, "No messages.");
  },

  async history(page) {
    await signIn(page, SECRET_KEY);
    await page.getByRole("link", { name: "jobs" }).click();
    const depth = page.getByRole("figure", { name: "Depth" });
    await depth.getByText("● Visible 2").waitFor();
    await depth.getByText("● In flight 1").waitFor();

    // Eight more hours, with an outage in the last but one.
    await intercept(page, /GetQueueHistory/, async (route) => {
      const open = (await (await route.fetch()).json()).Samples.at(-1);
      const minutes = Array.from({ length: 480 }, (_, i) => 480 - i).filter((ago) => ago < 90 || ago > 110);
      const earlier = minutes.map((ago) => {
        const StartTimestamp = open.StartTimestamp - ago * 60_000;
        const period = { StartTimestamp, EndTimestamp: StartTimestamp + 60_000, ObservedMillis: 60_000 };
        return { ...open, ...period, Visible: ago * 900, Sent: 600, Deleted: 1_500, OldestAgeSeconds: ago * 30 };
      });
      await route.fulfill({ json: { Samples: [...earlier, open] } });
    });
    await depth.getByText(/^(5h 59m|6h) ago/).waitFor();
    assert.equal(await depth.locator("polyline.series-0").count(), 2);
    await picture(page, "history");
    await button(page, "1 h").click();
    await depth.getByText(/^(59m.*|1h) ago/).waitFor();
    assert.equal(await depth.locator("polyline.series-0").count(), 1);
  },

  async sendTwice(page) {
    await signIn(page, SECRET_KEY);
    await page.getByRole("link", { name: "jobs.fifo" }).click();
    for (let i = 0; i < 2; i++) {
      await button(page, "Send…").click();
      await page.getByLabel("Body", { exact: true }).fill("load 7");
      await page.getByLabel("Group").fill("truck");
      await button(page, "Send").click();
      await page.locator("dialog").waitFor({ state: "detached" });
    }
  },

  async longAttribute(page) {
    await signIn(page, SECRET_KEY);
    const MessageAttributes = { trace: { DataType: "String", StringValue: "x".repeat(600) } };
    await call(page, "SendMessage", { QueueUrl: "jobs", MessageBody: "load 7", MessageAttributes });
    await page.getByRole("link", { name: "jobs" }).click();
    const listed = await page.getByRole("cell", { name: /^\d{4}-\d\d-\d\d / }).textContent();
    await page.locator("tbody button").click();
    await page.getByRole("row", { name: `SentTimestamp ${listed}` }).waitFor();
    await picture(page, "long-attribute");
    assert(await page.locator("dialog").evaluate((dialog) => dialog.scrollWidth <= dialog.clientWidth));
  },

  async cancelRedrive(page) {
    await signIn(page, SECRET_KEY);
    await page.getByRole("link", { name: "failed" }).click();
    await button(page, "Cancel redrive").click();
    await sees(page, "Last redrive: cancelled");
    assert.equal(await button(page, "Cancel redrive").count(), 0);
  },

  async purgeAgain(page) {
    await signIn(page, SECRET_KEY);
    await page.getByRole("link", { name: "jobs" }).click();
    const mend = await intercept(page, /PurgeQueue/, loseAnswer);
    await button(page, "Purge…").click();
    await confirm(page, "Purge", "jobs");
    await sees(page, "may have taken effect");
    await mend();
    await call(page, "SendMessage", { QueueUrl: "jobs", MessageBody: "newer" });
    await confirm(page, "Purge", "jobs");
    await notice(page, "good", "Nothing more was taken");
  },

  /** A browser repeats a request by itself if a connection that it had used before breaks. */
  async purgeResent(page) {
    await signIn(page, SECRET_KEY);
    await page.getByRole("link", { name: "jobs" }).click();
    const resend = async (route) => {
      await route.fetch();
      await call(page, "SendMessage", { QueueUrl: "jobs", MessageBody: "newer" });
      await route.fulfill({ response: await route.fetch() });
    };
    const mend = await intercept(page, /PurgeQueue/, resend);
    await button(page, "Purge…").click();
    await confirm(page, "Purge", "jobs");
    await notice(page, "good", "Nothing more was taken");
    // No further press can reuse the confirmation.
    await page.locator("dialog").waitFor({ state: "detached" });
    await mend();
  },

  async redrive(page) {
    await signIn(page, SECRET_KEY);
    await page.getByRole("link", { name: "jobs" }).click();
    await sees(page, "they go to failed");
    assert.equal(await button(page, "Redrive…").count(), 0);
    await page.getByRole("link", { name: "failed" }).click();
    await sees(page, "Takes dead letters from jobs.");
    await page.getByLabel("Message ID").fill(await page.locator("tbody button").textContent());
    await button(page, "Find").click();
    assert.equal(await page.locator("dialog pre").textContent(), "load 7");
    await page.getByRole("row", { name: /^Source queue jobs$/ }).waitFor();
    await page.getByRole("row", { name: /^State at \d\d:\d\d:\d\d Visible$/ }).waitFor();
    await button(page, "Close").click();
    await button(page, "Redrive…").click();
    await confirm(page, "Redrive", "failed");
    await sees(page, "completed, 1 of 1 moved");
  },

  async redriveSome(page) {
    await signIn(page, SECRET_KEY);
    await page.getByRole("link", { name: "failed" }).click();
    await button(page, "Redrive…").click();
    await confirm(page, "Redrive", "failed");
    await sees(page, "completed, 1 of 1 moved. Still in this queue: 1.");
  },

  async redriveElsewhere(page) {
    await signIn(page, SECRET_KEY);
    await page.getByRole("link", { name: "failed" }).click();
    await sees(page, "jobs-19 and more.");
    await button(page, "Redrive…").click();
    await sees(page, "gets a new ID");
    await confirm(page, "Redrive", "failed");
    await page.getByRole("alert").getByText("Some messages came from no other queue").waitFor();
    await page.locator("#notices .good").waitFor({ state: "detached" });
    await button(page, "Redrive…").click();
    await page.getByLabel("Destination queue").fill("jobs-10");
    await picture(page, "redrive");
    await confirm(page, "Redrive", "failed");
    await sees(page, "completed, 1 of 1 moved");
  },

  async follow(page) {
    await signIn(page, SECRET_KEY);
    await sees(page, "doomed");
    await call(page, "DeleteQueue", { QueueUrl: "doomed" });
    await call(page, "CreateQueue", { QueueName: "wide", Attributes: { Width: "8" } });
    await page.getByText("doomed").waitFor({ state: "detached" });
    await page.getByRole("link", { name: "wide" }).click();
    await sees(page, "No messages.");

    // Six are all but sure to lie in several parts.
    for (let i = 0; i < 6; i++) await call(page, "SendMessage", { QueueUrl: "wide", MessageBody: `load ${i}` });
    for (let i = 0; i < 6; i++) await page.getByRole("row", { name: new RegExp(`Visible 0 .* load ${i}`) }).waitFor();
    const receive = { QueueUrl: "wide", VisibilityTimeout: 3_600, WaitTimeSeconds: 10 };
    const [{ Body, MessageId }] = (await call(page, "ReceiveMessage", receive)).Messages;
    await page.getByRole("row", { name: new RegExp(`In flight for .* more 1 .* ${Body}`) }).waitFor();
    await button(page, MessageId).click();
    assert.equal(await page.locator("dialog pre").textContent(), Body);
  },

  async failures(page) {
    await signIn(page, SECRET_KEY);
    await page.getByRole("row", { name: /jobs 0 0 0/ }).waitFor();
    const refuse = (route) => route.fulfill({ status: 503, json: { message: "No majority answered." } });
    const mend = await intercept(page, /GetQueue|ListMessages/, refuse);
    await page.getByRole("row", { name: "jobs No majority answered." }).waitFor();

    await page.getByRole("link", { name: "jobs" }).click();
    await page.getByRole("alert").getByText("No majority answered.").first().waitFor();
    await mend();
    await sees(page, "No messages.");
    await sees(page, "A receive hides a message");

    let caught;
    const hung = new Promise((resolve) => (caught = resolve));
    await intercept(page, /SendMessage/, caught);
    await button(page, "Send…").click();
    await page.getByLabel("Body").fill("load 7");
    await button(page, "Send").click();
    const send = await hung;
    await page.keyboard.press("Escape");
    await sees(page, "Sending to “jobs”");
    // The page may have given up on it by now.
    await send.abort().catch(() => {});
    await sees(page, /Sending to “jobs”: outcome unknown.*may have taken effect/);

    await intercept(page, /GetQueue|ListMessages/, refuse);
    await page.locator(".old .tiles").waitFor();
    await sees(page, "Out of date");
    await picture(page, "failures");
  },

  async outage(page) {
    await signIn(page, SECRET_KEY);
    await sees(page, "2 of 3");
    await page.getByRole("row", { name: /^3 ● Down/ }).waitFor();
    await page.getByRole("row", { name: /^2 ● Up .* used, .* free/ }).waitFor();
    await sees(page, "3 down");
    await sees(page, /Send [1-9]/);
    await sees(page, /99th percentile \d/);
    await sees(page, "Down: node 3. Every queue is still served");
    await sees(page, /^Shards short of a replica4$/);
    await picture(page, "outage");

    // A second answer is asked for only once the first has been drawn.
    await page.getByRole("heading", { name: "Send latency" }).selectText();
    const isStatus = (answer) => answer.request().headers()["x-amz-target"] === "TideqAdmin.Status";
    for (let i = 0; i < 2; i++) await page.waitForResponse(isStatus);
    assert.equal(await page.evaluate(() => getSelection().toString().trim()), "Send latency, ms");

    const loseLeaders = async (route) => {
      const status = await (await route.fetch()).json();
      status.shards.forEach((shard) => (shard.condition = "leaderless"));
      await route.fulfill({ json: status });
    };
    const mend = await intercept(page, /Admin.Status/, loseLeaders);
    await sees(page, /^Shards with no leader4$/);
    await sees(page, /^Shards short of a replica4$/);
    await mend();
    await sees(page, /^Shards with no leader0$/);

    process.kill(Number(SERVING_PID), "SIGKILL");
    await sees(page, "Out of date");
    await page.locator(".old .tiles").waitFor();
    await page.getByRole("link", { name: "node 2" }).waitFor();
    await picture(page, "old");
  },
};

async function main(story) {
  const args = [
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
  ];
  const browser = await chromium.launch({ executablePath: CHROMIUM, args });
  try {
    const page = await browser.newPage({ viewport: { width: 1280, height: 860 } });
    page.setDefaultTimeout(60_000);
    const problems = [];
    page.on("pageerror", (error) => problems.push(error.message));
    page.on(
      "console",
      (line) => /Content Security Policy|Trusted/.test(line.text()) && problems.push(line.text()),
    );
    page.on("request", (request) => {
      const sent = JSON.stringify([request.url(), request.headers(), request.postData()]);
      if (!request.url().startsWith(`${ENDPOINT}/`) || sent.includes(SECRET_KEY))
        problems.push(`leak to ${request.url()}`);
    });
    const response = await page.goto(`${ENDPOINT}/`);
    assert.match(response.headers()["content-security-policy"], /^default-src 'none'/);
    await stories[story](page).catch(async (error) => {
      await picture(page, `failed-${story}`);
      problems.push(error.stack);
    });
    assert.deepEqual(problems, []);
  } finally {
    await browser.close();
  }
}

main(process.argv[2]);
