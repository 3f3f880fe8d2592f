# Unlisted differences from SNS

**Seven fixed, and two kept and listed.** An independent test of the SNS API compared Tideq with the answers from AWS that LocalStack's tests record. Most come of publishing through the code for sends.

| What differed | Now |
|---|---|
| A batch's entry with an empty attribute failed alone, under a 200. So did one with no `default` text. An app that relies on SNS's exception would miss that. | Those two fail the batch. A first fix failed it for any malformed entry, such as a bad `Subject`, of which there is no record. `StockClientsTest` caught that. |
| A bad attribute got `InvalidParameter`. | `ParameterValueInvalid` |
| `CreateTopic` of an existing topic dropped its tags. | It sets them. A first fix refused the call, as SNS does, and a test of upgrades showed that this broke apps of 0.3.0. |
| A tag's key could be given twice. | `TagResource` refuses that. |
| A presigned call got SQS's errors, since only the headers were asked for the service. | The query is too. |
| A notification's `TopicArn` had the region that its publisher signed for, so `tideq publish` always wrote `us-east-1`. | It has that of the ARN that was given. The receiver's region was rejected, since a body must not depend on who reads it. |
| A batch of over 256 KiB is taken, and so is a standard dead-letter queue for a FIFO subscription. | Kept, and listed in the manual. They work, and refusing them would only break apps of 0.3.0. |

**Cost.** An app that relied on a batch's other entries being published must mend the bad one.

**Tests.** `PublishingTest`, `SignatureFormsTest.aPresignedCallOfSnsGetsItsErrors` and `TopicsTest.aNotificationNamesItsTopicAsThePublisherDid`.
