review-3.md