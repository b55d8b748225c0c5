//! The kinds of faults.

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Fault {
    Crash,
    /// SIGTERM, to an index or storage node.
    Termination,
    PowerLoss,
    Pause,
    /// A pause during which the monotonic clock stops too.
    Suspension,
    /// Pauses an index node until its peers have closed their connections to it.
    LongPause,
    Partition,
    OneWayPartition,
    /// Partitions one host from the hosts of one role only.
    PartialPartition,
    /// One gateway's commands reach the index nodes after their deadlines.
    LateCommands,
    /// Pauses an index node, and resumes it where only one gateway can reach it.
    StaleLeader,
    /// Stalls the syncs of all hosts of a role, and then cuts their power.
    PowerLossDuringSync,
    /// Fails the syncs of all hosts of a role, and then cuts their power.
    PowerLossAfterSyncErrors,
    /// Drains an index node, and meanwhile stalls the index nodes' syncs one by one and cuts
    /// their power.
    PowerLossDuringMove,
    /// Suspends a gateway, with its uncommitted locations, while every group is collected.
    SuspensionAcrossCollection,
    /// The same for all gateways, until the collection has also freed the bytes.
    SuspensionOfAllGateways,
    ConnectionReset,
    MessageDelay,
    MessageDuplication,
    IoErrors,
    FullDisk,
    SlowDisk,
    /// No I/O of a disk returns, for longer or shorter than the disk timeout.
    HungDisk,
    /// An index node's disk is nearly or completely full.
    FullIndexDisk,
    BitRot,
    /// One sector returns EIO until it is overwritten or freed.
    BadSector,
    /// A row of an index node's store becomes unreadable.
    CorruptStore,
    Rollback,
    /// Rolls an index node back while only it and an isolated node hold the latest entries.
    RollbackOfLastCopy,
    Wipe,
    ClockJump,
    /// One host's clock is off by more than the age at which a lifecycle rule expires objects.
    WrongClock,
    /// After the load, the index is wiped and initialized again, and later its directories return.
    Reinitialization,
    /// The index store flushes by itself, and so gets ahead of the Raft log.
    StoreFlush,
    /// The operator starts to move a node's replicas or fragments away, and then cancels.
    Drain,
    /// The webhook and the second site lose requests and responses.
    TargetOutage,
    /// Requests reach the webhook and the second site late, also after their timeouts.
    TargetDelay,
    /// Only the writes reach the second site late.
    LateReplicaWrites,
}
