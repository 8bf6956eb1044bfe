struct Counter {
    total: u32,
}

impl Counter {
    fn add<Number: Into<u32>>(&mut self, value: Number) {
        self.total += value.into(); // method
    }
}

fn main() {
    let mut counter = Counter { total: 0 };
    for index in 0..4u8 {
        counter.add(index);
    }
    println!("{}", counter.total);
}
