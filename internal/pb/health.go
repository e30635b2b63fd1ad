package pb

import "time"

// MaxReplicaLag is how long a healthy replica may take to store an entry that its leader has (I12).
const MaxReplicaLag = 5 * time.Second
