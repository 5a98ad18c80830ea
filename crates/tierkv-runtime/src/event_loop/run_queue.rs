//! The runnable control and background tasks of a node, and the choice of loops that run them.

use std::collections::VecDeque;

use super::statistics::ByClass;

/// The classes of tasks that any loop may run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum QueueClass {
    Control,
    Background,
}

/// A loop is *active* while it takes tasks between the turns of its connections. While a task is
/// queued, at least one loop is active. Methods that activate a loop return its index, and the
/// caller wakes it.
pub(super) struct RunQueue<T> {
    tasks: ByClass<VecDeque<T>>,
    loop_count: usize,
    /// Longest inactive first.
    inactive_loops: VecDeque<usize>,
}

impl<T> RunQueue<T> {
    pub fn new(loop_count: usize) -> Self {
        Self { tasks: ByClass::default(), loop_count, inactive_loops: (0..loop_count).collect() }
    }

    /// Prefers `current_loop`, which needs no system call to wake and has the task's data cached.
    pub fn push(
        &mut self,
        class: QueueClass,
        is_urgent: bool,
        task: T,
        current_loop: Option<usize>,
    ) -> Option<usize> {
        match is_urgent {
            true => self.tasks.get_mut(class).push_front(task),
            false => self.tasks.get_mut(class).push_back(task),
        }
        let position = match current_loop {
            Some(index) => self.inactive_loops.iter().position(|other| *other == index),
            None => (self.count_active_loops() == 0).then_some(0),
        };
        self.inactive_loops.remove(position?)
    }

    pub fn pop(&mut self, class: QueueClass) -> Option<T> {
        self.tasks.get_mut(class).pop_front()
    }

    pub fn is_empty(&mut self, class: QueueClass) -> bool {
        self.tasks.get_mut(class).is_empty()
    }

    /// Returns false if tasks are queued.
    pub fn try_deactivate_loop(&mut self, loop_index: usize) -> bool {
        let is_empty = self.count_tasks() == 0;
        if is_empty {
            self.inactive_loops.push_back(loop_index);
        }
        is_empty
    }

    /// Activates another loop if the tasks outnumber the active loops. A caller whose connections
    /// keep it busy does not count as one of those.
    pub fn share_tasks(&mut self, is_caller_busy: bool) -> Option<usize> {
        let is_needed =
            self.count_tasks() + usize::from(is_caller_busy) > self.count_active_loops();
        if is_needed { self.inactive_loops.pop_front() } else { None }
    }

    fn count_tasks(&self) -> usize {
        self.tasks.control.len() + self.tasks.background.len()
    }

    fn count_active_loops(&self) -> usize {
        self.loop_count - self.inactive_loops.len()
    }
}

#[cfg(test)]
mod tests {
    use super::QueueClass::{Background, Control};
    use super::*;

    #[test]
    fn loops_are_activated_only_when_needed() {
        let mut queue = RunQueue::new(3);
        assert_eq!(queue.push(Control, false, 'a', Some(1)), Some(1));
        assert_eq!(queue.share_tasks(false), None);
        assert_eq!(queue.push(Background, false, 'b', None), None);
        assert_eq!(queue.share_tasks(false), Some(0));
        assert_eq!(queue.share_tasks(false), None);
        assert_eq!(queue.share_tasks(true), Some(2));
        assert!(!queue.try_deactivate_loop(1));
        assert_eq!((queue.pop(Background), queue.pop(Control)), (Some('b'), Some('a')));
        assert!([2, 0, 1].into_iter().all(|index| queue.try_deactivate_loop(index)));
        assert_eq!(queue.push(Control, false, 'c', None), Some(2));
    }

    #[test]
    fn urgent_task_overtakes_the_others() {
        let mut queue = RunQueue::new(1);
        for (is_urgent, task) in [(false, 'a'), (true, 'b'), (false, 'c')] {
            queue.push(Control, is_urgent, task, None);
        }
        assert_eq!(String::from_iter(std::iter::from_fn(|| queue.pop(Control))), "bac");
    }
}
