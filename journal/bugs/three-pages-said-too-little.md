# Three pages of the manual left a case out

**Not a bug of the product,** by reading. The pages were corrected, and no code changed.

**Found by** an independent tester of the clients, each once.

| What was seen | Why |
|---|---|
| In a FIFO queue with a delay, a redriven message counted as visible, and waited behind another group's delayed one. | A pick stops at the first delayed message, so that no receive walks a whole delayed backlog. The manual said so only of a lowered delay. The wait ends with that delay. |
| `GetMessage` of a dead letter got 503 while another part of its wide queue was down. | Its ID names the source, so all parts are searched. |
| `stored-mb` took 6 s a round for 152 tenants of one queue each. | The meter rests 20 ms after each page, and a page has one tenant. The manual gave only the rate for full pages. |
