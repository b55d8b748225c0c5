//! What a node of the model stores.

const MAX_LOG_LENGTH: usize = 3;

/// Term and index.
pub type EntryId = (u8, u8);

/// Sets of nodes are bit masks.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Membership {
    pub voters: u8,
    pub learners: u8,
}

impl Membership {
    pub fn has_majority(self, nodes: u8) -> bool {
        (self.voters & nodes).count_ones() > self.voters.count_ones() / 2
    }
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Entry {
    pub term: u8,
    /// A nonzero index into [`super::Model::memberships`] makes this a membership entry.
    pub membership_id: u8,
    /// Set only in models with handovers, to keep the others small.
    pub is_barrier: bool,
}

/// Padded with entries of term 0.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Log(pub [Entry; MAX_LOG_LENGTH]);

impl Log {
    pub fn len(self) -> usize {
        self.0.iter().filter(|entry| entry.term > 0).count()
    }

    pub fn get_last_entry(self) -> EntryId {
        (self.0[self.len().saturating_sub(1)].term, self.len() as u8)
    }

    pub fn starts_with(self, prefix: Self) -> bool {
        self.take_prefix(prefix.len() as u8) == prefix
    }

    pub fn take_prefix(mut self, length: u8) -> Self {
        self.0[usize::from(length)..].fill(Entry::default());
        self
    }

    /// The index of the last membership entry, or 0.
    pub fn find_membership_index(self) -> u8 {
        self.0.iter().rposition(|entry| entry.membership_id > 0).map_or(0, |slot| slot as u8 + 1)
    }

    pub fn get_membership(self, memberships: &[Membership]) -> Membership {
        let entry = self.0.iter().rfind(|entry| entry.membership_id > 0);
        memberships[entry.map_or(0, |entry| entry.membership_id.into())]
    }
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Disk {
    pub term: u8,
    pub has_voted: bool,
    pub log: Log,
    /// The last membership entry that the node knows to be committed, or 0.
    pub membership_index: u8,
}

impl Disk {
    pub fn get_membership(self, memberships: &[Membership]) -> Membership {
        self.log.take_prefix(self.membership_index).get_membership(memberships)
    }

    /// The voters of the committed membership, and of an uncommitted one.
    pub fn list_possible_voters(self, memberships: &[Membership]) -> u8 {
        self.get_membership(memberships).voters | self.log.get_membership(memberships).voters
    }
}
