resource "aws_sns_topic" "events" {
  name              = "events"
  display_name      = "Dispatch events"
  kms_master_key_id = "alias/aws/sns"
  tags              = { team = "dispatch" }
}

resource "aws_sns_topic" "stops" {
  name                        = "stops.fifo"
  fifo_topic                  = true
  content_based_deduplication = true
}

resource "aws_sns_topic_policy" "events" {
  arn = aws_sns_topic.events.arn
  policy = jsonencode({
    Version = "2012-10-17"
    Statement = [{
      Effect    = "Allow"
      Principal = { AWS = "arn:aws:iam::123456789012:root" }
      Action    = ["sns:Subscribe", "sns:Publish"]
      Resource  = aws_sns_topic.events.arn
    }]
  })
}

resource "aws_sns_topic_subscription" "jobs" {
  topic_arn            = aws_sns_topic.events.arn
  protocol             = "sqs"
  endpoint             = aws_sqs_queue.jobs.arn
  raw_message_delivery = true
  filter_policy_scope  = "MessageBody"
  filter_policy        = jsonencode({ load = { tonnes = [{ numeric = [">", 3] }] } })
  redrive_policy       = jsonencode({ deadLetterTargetArn = aws_sqs_queue.dead.arn })
}

resource "aws_sns_topic_subscription" "routes" {
  topic_arn = aws_sns_topic.stops.arn
  protocol  = "sqs"
  endpoint  = aws_sqs_queue.routes.arn
}
