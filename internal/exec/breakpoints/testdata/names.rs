// Each marked line has a name that another item has too.
static LIMIT: i32 = 1;
static DEPTH: i32 = 3;

fn read_value(value: i32) { std::hint::black_box(value); }

mod disk { pub static LIMIT: i32 = 200; pub static SIZE: i32 = 203; }

mod net {
    use crate::disk::LIMIT;
    const SIZE: i32 = 103;
    static PORT: i32 = 80;
    pub struct Socket;
    impl Drop for Socket {
        fn drop(&mut self) {
            (|| {
                crate::read_value(LIMIT + SIZE + PORT); // module
            })();
        }
    }
}

fn visit_depth(depth: Option<i32>) {
    static DEPTH: i32 = 70;
    match depth {
        Some(level) if level > 0 => {
            read_value(level + DEPTH); // guard
        }
        _ => {}
    }
}

fn main() {
    drop(net::Socket);
    visit_depth(Some(9));
    read_value(LIMIT + DEPTH + disk::SIZE);
}
