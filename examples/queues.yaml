# For: tideq dev --ephemeral --queues examples/queues.yaml
queues:
  - name: orders
    deadLetterQueue: orders-dlq
    maxReceiveCount: 3
    attributes:
      VisibilityTimeout: 5
  - name: orders-dlq
  - name: invoices.fifo
    attributes:
      ContentBasedDeduplication: true
    tags:
      team: billing
