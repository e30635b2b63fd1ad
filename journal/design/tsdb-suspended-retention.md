# tsdb does not resume a retention that a recovery has suspended

- **Lead of** an independent model reviewer.
- **Measured:** after `recover group`, the retention stayed suspended through 60 writes with a rebuilt replica. `status` warned, and `group set --truncate-consumed` resumed the truncation.
- **Decision:** unchanged. The suspension lets an operator check for lost cursors and policies, which a replica cannot know. The example's README names the step.
