//! One thread's connections to one endpoint. They are used in turn, like those of separate clients.

use std::cell::RefCell;
use std::collections::VecDeque;

use tokio::sync::Semaphore;

use crate::client::Connection;

pub struct ConnectionPool {
    idle_connections: RefCell<VecDeque<Box<Connection>>>,
    /// One permit per idle connection.
    permits: Semaphore,
}

impl Default for ConnectionPool {
    fn default() -> Self {
        Self { idle_connections: RefCell::default(), permits: Semaphore::new(0) }
    }
}

impl ConnectionPool {
    /// Waits in arrival order.
    pub async fn take_connection(&self) -> Box<Connection> {
        self.permits.acquire().await.expect("the semaphore is never closed").forget();
        self.idle_connections.borrow_mut().pop_front().expect("a permit implies a connection")
    }

    pub fn add_connection(&self, connection: Box<Connection>) {
        self.idle_connections.borrow_mut().push_back(connection);
        self.permits.add_permits(1);
    }
}
