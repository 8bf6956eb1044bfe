review-7.md