//! Runs work outside the data path on the driver's task.

use tokio::sync::mpsc::UnboundedSender;
use tokio::sync::oneshot;

use super::Driver;

pub type DriverTask = Box<dyn FnOnce(&mut Driver) + Send>;

/// A task runs after every event that was sent before it.
#[derive(Clone)]
pub struct DriverHandle(pub UnboundedSender<DriverTask>);

impl DriverHandle {
    /// After the driver has stopped, `task` is dropped, which fails any caller in it.
    pub fn submit_task(&self, task: impl FnOnce(&mut Driver) + Send + 'static) {
        drop(self.0.send(Box::new(task)));
    }

    /// Returns `None` if `task` drops the sender, or the node has failed.
    pub async fn request_answer<T: Send + 'static>(
        &self,
        task: impl FnOnce(&mut Driver, oneshot::Sender<T>) + Send + 'static,
    ) -> Option<T> {
        let (sender, receiver) = oneshot::channel();
        self.submit_task(|driver| task(driver, sender));
        receiver.await.ok()
    }

    /// Never returns if the node has failed.
    pub async fn run_task<T: Send + 'static>(
        &self,
        task: impl FnOnce(&mut Driver) -> T + Send + 'static,
    ) -> T {
        match self.request_answer(|driver, sender| drop(sender.send(task(driver)))).await {
            Some(output) => output,
            None => std::future::pending().await,
        }
    }
}
