// Uses the console in Chromium as a person would: console.cjs STORY. ConsoleTest sets each story up.
const assert = require("node:assert/strict");
const { chromium } = require("playwright-core");

const { ENDPOINT, ACCESS_KEY, SECRET_KEY, CHROMIUM, SCREENSHOTS } = process.env;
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

const stories = {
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
    await sees(page, "depot-39");
    await button(page, "Previous").click();
    await sees(page, "depot-10");
    await page.getByLabel("Name starts with").fill("depot-3");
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
    await button(page, "Close").click();
    await button(page, "Redrive…").click();
    await confirm(page, "Redrive", "failed");
    await sees(page, "completed, 1 of 1 moved");
  },

  async outage(page) {
    await signIn(page, SECRET_KEY);
    await sees(page, "2 of 3");
    await page.getByRole("row", { name: /^3 ● Down/ }).waitFor();
    await page.getByRole("row", { name: /^2 ● Up .* used, .* free/ }).waitFor();
    await sees(page, "3 down");
    await sees(page, /Send [1-9]/);
    await sees(page, /99th percentile \d/);
    await picture(page, "outage");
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
